package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// HTTPPath is followed by the destination's ip:port. The bodies of a POST and of its response are frames.
const HTTPPath = "/v1/relay/"

// HTTPNetwork is a transport.Network that sends reads through the HTTP ports of nodes, and refuses all other methods.
type HTTPNetwork struct {
	client   http.Client
	selector *Selector
	routes   []*route
}

// NewHTTPNetwork returns a network that uses the nodes at baseURLs. The password of a URL is that node's API token.
func NewHTTPNetwork(baseURLs []string, selector *Selector) (*HTTPNetwork, error) {
	n := &HTTPNetwork{selector: selector, client: http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxPendingCount, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       2 * callTimeout,
	}}
	for index, text := range baseURLs {
		baseURL, err := url.Parse(text)
		if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
			return nil, fmt.Errorf("relay URL at index=%d is not of the form http://host:port or https://host", index)
		}
		n.routes = append(n.routes, &route{weight: 1, call: func(ctx context.Context, destination netip.AddrPort, frame []byte) ([]byte, error) {
			return n.postFrame(ctx, baseURL.JoinPath(HTTPPath, destination.String()), frame)
		}})
	}
	return n, nil
}

// Call implements transport.Network.
func (n *HTTPNetwork) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if findReadMethod(frame) == nil {
		return nil, errNotRelayed
	}
	return n.selector.callRoute(n.routes, to, func(call callFunc) ([]byte, error) { return call(ctx, to, frame) })
}

// CallStream implements transport.Network.
func (n *HTTPNetwork) CallStream(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	return n.Call(ctx, to, frame)
}

// Send implements transport.Network. One-way messages are not relayed.
func (*HTTPNetwork) Send(netip.AddrPort, []byte, transport.Class) {}

// Close closes the idle connections.
func (n *HTTPNetwork) Close() { n.client.CloseIdleConnections() }

func (n *HTTPNetwork) postFrame(ctx context.Context, target *url.URL, frame []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(frame))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	if token, isSet := target.User.Password(); isSet {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, rpc.MaxRelayedResponseLength))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, fmt.Errorf("read from relay=%s: %w", target.Host, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("relay=%s replied with statusCode=%d: %.200q", target.Host, response.StatusCode, body)
	}
	return body, nil
}
