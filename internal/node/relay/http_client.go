package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"example.com/cohortnet/internal/network/rpc"
)

// HTTPClient reaches relays through net/http and the proxies of the environment.
type HTTPClient struct{ client http.Client }

// NewHTTPClient returns a client without connections.
func NewHTTPClient() *HTTPClient {
	return &HTTPClient{http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxPendingCount, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Post is a PostFunc.
func (c *HTTPClient) Post(ctx context.Context, target *url.URL, frame []byte) (statusCode int, body []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(frame))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	if token, isSet := target.User.Password(); isSet {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, rpc.MaxRelayedResponseLength))
	return response.StatusCode, body, errors.Join(err, response.Body.Close())
}

// Close closes the idle connections.
func (c *HTTPClient) Close() { c.client.CloseIdleConnections() }
