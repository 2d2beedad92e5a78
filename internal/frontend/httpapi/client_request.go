package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

const (
	// responseTimeout bounds each wait for bytes from a node. It exceeds the 25 s that a write can
	// take, and two heartbeats of an event stream.
	responseTimeout  = 35 * time.Second
	maxRedirectCount = 10
)

// ErrUnreachable reports that no node answered at the client's URL.
var ErrUnreachable = errors.New("no node answered")

var errResponseTimeout = fmt.Errorf("received nothing for %s", responseTimeout)

// checkRedirect returns the redirect itself if following it would turn a write into a GET.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Method != previous[0].Method || len(previous) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}

// sendRequest returns the body of a 200 response, which the caller closes.
func (c *Client) sendRequest(ctx context.Context, method, path string, header http.Header, requestBody []byte) (_ io.ReadCloser, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	body := &timedBody{ReadCloser: http.NoBody, cancel: cancel, timer: time.AfterFunc(responseTimeout, func() { cancel(errResponseTimeout) })}
	defer func() {
		body.timer.Stop()
		if err != nil {
			closeBody(body)
		}
	}()
	target := c.baseURL + path
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	request.URL.User = c.user
	maps.Copy(request.Header, header)
	request.Header.Set("Prefer", heartbeatPreference)
	if requestBody != nil {
		request.Header.Set("Content-Type", mediaTypeJSON)
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	} else if method != http.MethodGet {
		addUserToken(request)
	}
	response, err := c.httpClient.Do(request) //nolint:bodyclose // body closes it
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, c.baseURL, errors.Unwrap(err)) // err repeats the whole URL
	}
	body.ReadCloser = response.Body
	if response.StatusCode == http.StatusOK {
		return body, nil
	}
	if location := response.Header.Get("Location"); location != "" {
		return nil, fmt.Errorf("%s %s returned %s with Location=%q; use the node's final URL", method, target, response.Status, location)
	}
	var failure api.Error
	if json.NewDecoder(io.LimitReader(body, proof.MaxLength)).Decode(&failure) != nil || failure.Reason == "" {
		return nil, fmt.Errorf("%s %s returned %s", method, target, response.Status)
	}
	return nil, &failure
}

// timedBody cancels its request if one Read takes responseTimeout. The time between reads does not count.
type timedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(responseTimeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b *timedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// closeBody ignores the error, which cannot affect what was already read.
func closeBody(body io.Closer) { _ = body.Close() }
