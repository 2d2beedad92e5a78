/**
 * Resolves to [statusCode, body], or to [0, message] after a failure.
 * @param {string} url
 * @param {string} token
 * @param {Uint8Array<ArrayBuffer>} frame
 * @param {number} maxLength
 * @param {AbortSignal} signal
 * @returns {Promise<[number, Uint8Array | string]>}
 */
export async function postFrame(url, token, frame, maxLength, signal) {
  try {
    // Without a Content-Type and a token, a browser sends no preflight. It would cost a round trip for each destination.
    const response = await fetch(url, {
      method: "POST",
      body: frame,
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      credentials: "omit",
      redirect: "error",
      referrerPolicy: "no-referrer",
      signal,
    });
    return [response.status, await readBody(response, maxLength)];
  } catch (error) {
    const { message, cause } = /** @type {Error} */ (error);
    return [0, cause instanceof Error ? `${message}: ${cause.message}` : String(message)];
  }
}

/**
 * @param {Response} response
 * @param {number} maxLength
 */
async function readBody(response, maxLength) {
  const reader = response.body?.getReader();
  const chunks = [];
  let length = 0;
  for (let next = await reader?.read(); next?.value; next = await reader?.read()) {
    chunks.push(next.value);
    length += next.value.length;
    if (length > maxLength) {
      await reader?.cancel();
      throw new RangeError(`the response has more than maxLength=${maxLength} bytes`);
    }
  }
  const body = new Uint8Array(length);
  for (const chunk of chunks.reverse()) {
    length -= chunk.length;
    body.set(chunk, length);
  }
  return body;
}
