package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/protocol/sampling"
)

// ErrUnreachable reports that no node answered at the client's URL.
var ErrUnreachable = errors.New("no node answered")

// Client is the api.Service of a node in another process. It trusts that node's verification.
type Client struct {
	baseURL string
	token   string
}

// NewClient returns a client of the node at baseURL. token can be empty.
func NewClient(baseURL, token string) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.RawQuery != "" {
		return nil, api.NewError(api.StatusInvalid, "API URL=%q, expected a URL such as http://%s", baseURL, DefaultAddress)
	}
	return &Client{baseURL: strings.TrimRight(baseURL, "/"), token: token}, nil
}

// Advertise implements api.Service.
func (c *Client) Advertise(ctx context.Context, topic string, advertisement api.Advertisement) (*api.Confirmation, error) {
	body, err := json.Marshal(advertisement)
	if err != nil {
		return nil, err
	}
	return callEndpoint[api.Confirmation](ctx, c, http.MethodPut, buildTopicPath(topic)+"/registration", body)
}

// Withdraw implements api.Service.
func (c *Client) Withdraw(ctx context.Context, topic string) (*api.Confirmation, error) {
	return callEndpoint[api.Confirmation](ctx, c, http.MethodDelete, buildTopicPath(topic)+"/registration", nil)
}

// Sample implements api.Service.
func (c *Client) Sample(ctx context.Context, topic string, query api.SampleQuery) (*api.Result, error) {
	return getResource[api.Result](ctx, c, buildTopicPath(topic)+"/sample?"+bindSampleQuery(&query).encode())
}

// List implements api.Service.
func (c *Client) List(ctx context.Context, topic string, query api.ListQuery) (*api.Result, error) {
	return getResource[api.Result](ctx, c, buildTopicPath(topic)+"/providers?"+bindListQuery(&query).encode())
}

// FindProvider implements api.Service.
func (c *Client) FindProvider(ctx context.Context, topic, providerID string) (*api.Result, error) {
	return getResource[api.Result](ctx, c, buildTopicPath(topic)+"/providers/"+escapeSegment(providerID))
}

// DescribeTopic implements api.Service.
func (c *Client) DescribeTopic(ctx context.Context, topic string) (*api.Topic, error) {
	return getResource[api.Topic](ctx, c, buildTopicPath(topic))
}

// DownloadSnapshot implements api.Service.
func (c *Client) DownloadSnapshot(ctx context.Context, topic string, rules proof.Rules) (*proof.Document, error) {
	return getResource[proof.Document](ctx, c, buildTopicPath(topic)+"/snapshot?"+bindRules(&rules).encode())
}

// ListCohorts implements api.Service.
func (c *Client) ListCohorts(ctx context.Context) (*api.CohortList, error) {
	return getResource[api.CohortList](ctx, c, "/v1/cohorts")
}

// GetStatus implements api.Service.
func (c *Client) GetStatus(ctx context.Context) (*api.NodeStatus, error) {
	return getResource[api.NodeStatus](ctx, c, "/v1/status")
}

// RunChecks implements api.Service.
func (c *Client) RunChecks(ctx context.Context) (*api.CheckReport, error) {
	return getResource[api.CheckReport](ctx, c, "/v1/checks")
}

// Watch implements api.Service.
func (c *Client) Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		body, err := c.sendRequest(ctx, http.MethodGet, buildTopicPath(topic)+"/events?"+parameters{}.addFilter(&filter).encode(), nil)
		if err != nil {
			yield(api.Event{}, err)
			return
		}
		defer closeBody(body)
		for decoder := json.NewDecoder(body); ; {
			var event api.Event
			if err := decoder.Decode(&event); err != nil {
				yield(api.Event{}, fmt.Errorf("event stream of %s ended: %w", c.baseURL, err))
				return
			}
			if !yield(event, nil) {
				return
			}
		}
	}
}

func buildTopicPath(topic string) string {
	if topic == "/" { // http.ServeMux takes the segment %2F for a trailing slash
		topic = cidtopic.HashNamespace(topic)
	}
	return "/v1/topics/" + escapeSegment(topic)
}

// escapeSegment also escapes dots, so that the segments "." and ".." survive path cleaning.
func escapeSegment(segment string) string {
	return strings.ReplaceAll(url.PathEscape(segment), ".", "%2E")
}

func getResource[Result any](ctx context.Context, c *Client, path string) (*Result, error) {
	return callEndpoint[Result](ctx, c, http.MethodGet, path, nil)
}

func callEndpoint[Result any](ctx context.Context, c *Client, method, path string, requestBody []byte) (*Result, error) {
	body, err := c.sendRequest(ctx, method, path, requestBody)
	if err != nil {
		return nil, err
	}
	defer closeBody(body)
	var result Result
	if err := json.NewDecoder(io.LimitReader(body, proof.MaxLength)).Decode(&result); err != nil {
		return nil, fmt.Errorf("decode response of %s: %w", c.baseURL, err)
	}
	return &result, nil
}

// sendRequest returns the body of a 200 response, which the caller closes.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", mediaTypeJSON)
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, c.baseURL, errors.Unwrap(err)) // err repeats the whole URL
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer closeBody(response.Body)
	var failure api.Error
	if json.NewDecoder(io.LimitReader(response.Body, proof.MaxLength)).Decode(&failure) != nil || failure.Reason == "" {
		return nil, fmt.Errorf("%s %s returned %s", method, request.URL, response.Status)
	}
	return nil, &failure
}

// closeBody ignores the error, which cannot affect what was already read.
func closeBody(body io.Closer) { _ = body.Close() }
