//go:build acceptance && unix

package acceptance

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

// response is the union of the API's response bodies. It is declared here, not
// imported, so that a renamed field fails the tests.
type response struct {
	statusCode int

	Status    history.Status
	Reason    string
	Faults    []struct{ Prefix, Reason, Detail string }
	Providers []provider
	Shards    []struct {
		Prefix string
		Count  int
	}
	Population   int
	SnapshotTime time.Time `json:"snapshot_time"`
	NextCursor   string    `json:"next_cursor"`
	AckCount     int       `json:"ack_count"`
	CohortSize   int       `json:"cohort_size"`
}

type provider struct {
	history.Record
	ProviderID string    `json:"provider_id"`
	ExpiresAt  time.Time `json:"expires_at"`
	Addresses  []string
	Shard      string
}

// callAPI sends a request for /v1/topics/path to one of the API nodes. It is safe for concurrent use.
func (d *devnet) callAPI(t *testing.T, nodeIndex int, method, path, body string) (result response) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, d.APIURLs[nodeIndex%len(d.APIURLs)]+"/v1/topics/"+path, strings.NewReader(body))
	if err != nil {
		t.Error(err)
		return result
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return result
	}
	defer func() { _ = reply.Body.Close() }()
	if err := json.NewDecoder(reply.Body).Decode(&result); err != nil {
		t.Errorf("%s %s: statusCode=%d: %v", method, path, reply.StatusCode, err)
	}
	result.statusCode = reply.StatusCode
	return result
}

// listProviders returns every page of the hot topic, each of which must be complete.
func (d *devnet) listProviders(t *testing.T, nodeIndex int) (providers []provider) {
	t.Helper()
	for query := ""; ; {
		page := d.callAPI(t, nodeIndex, http.MethodGet, hotTopic+"/providers"+query, "")
		if page.Status != history.StatusComplete {
			t.Fatalf("list: status=%q, reason=%q", page.Status, page.Reason)
		}
		if providers = append(providers, page.Providers...); page.NextCursor == "" {
			return providers
		}
		query = "?cursor=" + url.QueryEscape(page.NextCursor)
	}
}

// requireAllListed fails unless the listing holds every provider of devnet.json.
func (d *devnet) requireAllListed(t *testing.T) []provider {
	t.Helper()
	providers := d.listProviders(t, 0)
	for _, expected := range d.Topics[hotTopic] {
		if !slices.ContainsFunc(providers, func(listed provider) bool { return listed.ProviderID == expected.ProviderID }) {
			t.Fatalf("provider=%s is not among the %d listed", expected.ProviderID, len(providers))
		}
	}
	return providers
}
