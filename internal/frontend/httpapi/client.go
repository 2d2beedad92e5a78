package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/node/read/proof"
)

// Client is the api.Service of a node in another process. It trusts that node's verification.
type Client struct {
	baseURL    string // without credentials, because errors show it
	user       *url.Userinfo
	token      string
	httpClient *http.Client
}

// NewClient returns a client of the node at baseURL. token can be empty.
func NewClient(baseURL, token string) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.RawQuery != "" {
		afterCredentials := baseURL[strings.LastIndex(baseURL, "@")+1:]
		return nil, api.NewError(api.StatusInvalid, "API URL=%q, expected a URL such as http://%s", afterCredentials, DefaultAddress)
	}
	client := &Client{user: parsed.User, token: token, httpClient: &http.Client{CheckRedirect: checkRedirect}}
	parsed.User = nil
	client.baseURL = strings.TrimRight(parsed.String(), "/")
	return client, nil
}

// Advertise implements api.Service.
func (c *Client) Advertise(ctx context.Context, topic string, advertisement api.Advertisement) (*api.Confirmation, error) {
	for _, text := range slices.Concat(advertisement.Tags, advertisement.Addresses) {
		if !utf8.ValidString(text) { // JSON would replace the invalid bytes
			return nil, api.NewError(api.StatusInvalid, "tag or address %.64q is not UTF-8", text)
		}
	}
	body, err := json.Marshal(advertisement)
	if err != nil {
		return nil, err
	}
	return callEndpoint(ctx, c, http.MethodPut, locateTopic(topic, "/registration"), body, isSaved)
}

// Withdraw implements api.Service.
func (c *Client) Withdraw(ctx context.Context, topic string) (*api.Confirmation, error) {
	return callEndpoint(ctx, c, http.MethodDelete, locateTopic(topic, "/registration"), nil, isSaved)
}

// Sample implements api.Service.
func (c *Client) Sample(ctx context.Context, topic string, query api.SampleQuery) (*api.Result, error) {
	bound := api.BindSampleQuery(&query)
	if !query.AllowPartial {
		delete(bound, "allow_partial") // An explicit false would override that of a resumed lookup.
	}
	if !query.IncludeTrace {
		delete(bound, "trace") // Older nodes reject the parameter.
	}
	return getResource(ctx, c, locateTopic(topic, "/sample?"+bound.Encode()), isResult)
}

// List implements api.Service.
func (c *Client) List(ctx context.Context, topic string, query api.ListQuery) (*api.Result, error) {
	return getResource(ctx, c, locateTopic(topic, "/providers?"+api.BindListQuery(&query).Encode()), isResult)
}

// FindProvider implements api.Service.
func (c *Client) FindProvider(ctx context.Context, topic, providerID string) (*api.Result, error) {
	return getResource(ctx, c, locateTopic(topic, "/providers/"+escapeSegment(providerID)), isResult)
}

// DescribeTopic implements api.Service.
func (c *Client) DescribeTopic(ctx context.Context, topic string) (*api.Topic, error) {
	return getResource(ctx, c, locateTopic(topic, ""), isTopic)
}

// DownloadSnapshot implements api.Service.
func (c *Client) DownloadSnapshot(ctx context.Context, topic string, rules proof.Rules) (*proof.Document, error) {
	// A failure follows the heartbeats of a long download in a 200 response.
	type outcome struct {
		proof.Document
		api.Error
	}
	received, err := getResource(ctx, c, locateTopic(topic, "/snapshot?"+api.BindRules(&rules).Encode()),
		func(received *outcome) bool { return received.Kind == proof.KindSnapshot || received.Reason != "" })
	if err != nil {
		return nil, err
	}
	if received.Reason != "" {
		return nil, &received.Error
	}
	return &received.Document, nil
}

// ListCohorts implements api.Service.
func (c *Client) ListCohorts(ctx context.Context) (*api.CohortList, error) {
	return getResource(ctx, c, resource{path: "/v1/cohorts"}, func(list *api.CohortList) bool { return len(list.Cohorts) > 0 })
}

// GetStatus implements api.Service.
func (c *Client) GetStatus(ctx context.Context) (*api.NodeStatus, error) {
	return getResource(ctx, c, resource{path: "/v1/status"}, func(status *api.NodeStatus) bool { return status.NetworkID != "" })
}

// RunChecks implements api.Service.
func (c *Client) RunChecks(ctx context.Context) (*api.CheckReport, error) {
	return getResource(ctx, c, resource{path: "/v1/checks"}, func(report *api.CheckReport) bool { return len(report.Checks) > 0 })
}

// resource is the path and query of a request, with the headers that select its content.
type resource struct {
	path   string
	header http.Header
}

// locateTopic puts a name that proxies or http.ServeMux could take for other segments into topicHeader, and its ID into the path.
func locateTopic(topic, suffix string) resource {
	header := http.Header{}
	if id, err := record.NewTopicID(topic); err == nil && (strings.Contains(topic, "/") || topic == "." || topic == "..") {
		header.Set(topicHeader, url.PathEscape(topic))
		topic = cidtopic.FormatID(id)
	}
	return resource{"/v1/topics/" + escapeSegment(topic) + suffix, header}
}

// escapeSegment also escapes dots, so that the segments "." and ".." survive path cleaning.
func escapeSegment(segment string) string {
	return strings.ReplaceAll(url.PathEscape(segment), ".", "%2E")
}

func isSaved(confirmation *api.Confirmation) bool {
	return confirmation.Status == api.StatusSaved && confirmation.Receipt != nil
}

func isTopic(topic *api.Topic) bool {
	return topic.Status == api.StatusComplete || topic.Status == api.StatusPartial
}

func isResult(result *api.Result) bool { return isTopic(&result.Topic) && result.Providers != nil }

func getResource[Result any](ctx context.Context, c *Client, target resource, isExpected func(*Result) bool) (*Result, error) {
	return callEndpoint(ctx, c, http.MethodGet, target, nil, isExpected)
}

// callEndpoint requires isExpected of the response, because any JSON object decodes, such as that of a proxy.
func callEndpoint[Result any](ctx context.Context, c *Client, method string, target resource, requestBody []byte, isExpected func(*Result) bool) (*Result, error) {
	body, err := c.sendRequest(ctx, method, target.path, target.header, requestBody)
	if err != nil {
		return nil, err
	}
	defer closeBody(body)
	var result Result
	if err := json.NewDecoder(io.LimitReader(body, proof.MaxLength)).Decode(&result); err != nil {
		return nil, fmt.Errorf("decode response of %s: %w", c.baseURL, err)
	}
	if !isExpected(&result) {
		return nil, fmt.Errorf("%s %s%s returned an object that is not a node's response to that request", method, c.baseURL, target.path)
	}
	return &result, nil
}
