package relay

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"

	"example.com/cohortnet/internal/network/transport"
)

// HTTPPath is followed by the destination's ip:port. The bodies of a POST and of its response are frames.
const HTTPPath = "/v1/relay/"

// PostFunc sends frame to target as application/octet-stream, with the password of target as the bearer token. It follows
// no redirect, and fails for a response of more than rpc.MaxRelayedResponseLength bytes.
type PostFunc func(ctx context.Context, target *url.URL, frame []byte) (statusCode int, body []byte, _ error)

// HTTPNetwork is a transport.Network that sends reads through the HTTP ports of nodes, and refuses all other methods.
type HTTPNetwork struct {
	selector *Selector
	routes   []*route
}

// NewHTTPNetwork returns a network that uses the nodes at baseURLs. The password of a URL is that node's API token.
func NewHTTPNetwork(baseURLs []string, selector *Selector, post PostFunc) (*HTTPNetwork, error) {
	n := &HTTPNetwork{selector: selector}
	for index, text := range baseURLs {
		baseURL, err := url.Parse(text)
		if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
			return nil, fmt.Errorf("relay URL at index=%d is not of the form http://host:port or https://host", index)
		}
		n.routes = append(n.routes, &route{weight: 1, call: func(ctx context.Context, destination netip.AddrPort, frame []byte) ([]byte, error) {
			return postFrame(ctx, post, baseURL.JoinPath(HTTPPath, destination.String()), frame)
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

func postFrame(ctx context.Context, post PostFunc, target *url.URL, frame []byte) ([]byte, error) {
	const statusOK = 200
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	statusCode, body, err := post(ctx, target, frame)
	if err != nil {
		return nil, fmt.Errorf("call relay=%s: %w", target.Host, err)
	}
	if statusCode != statusOK {
		return nil, fmt.Errorf("relay=%s replied with statusCode=%d: %.200q", target.Host, statusCode, body)
	}
	return body, nil
}
