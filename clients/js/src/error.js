/** @import { Failure } from "./types.js" */

/** The failure object of the HTTP API, as an exception. */
export class CohortnetError extends Error {
  /** @param {Failure} failure */
  constructor(failure) {
    super(failure.reason);
    Object.assign(this, failure, { name: "CohortnetError" });
  }
}
