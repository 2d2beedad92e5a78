package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	issueCohortSize    = 4
	issueProviderIndex = 2 * issueCohortSize
)

// issueNetwork has one cohort, as many spare peers, one provider of topicName and a seeker.
type issueNetwork struct {
	*virtualnet.Network
	t        *testing.T
	saved    *provider.Confirmation
	observer *node.Peer
}

// runIssueTest reports the result of findFailure as the known issue id.
func runIssueTest(t *testing.T, id string, findFailure func(*issueNetwork) error) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount = issueCohortSize, 1
		n := &issueNetwork{Network: virtualnet.New(t, parameters, 2*issueCohortSize), t: t}
		n.StartEpoch(headerLead, nil, listIndexes(0, issueCohortSize))
		time.Sleep(headerLead + 2*visibilityBound)
		var err error
		n.saved, err = n.AddPeer(node.ModeProvide).Advertise(t.Context(), topicName, provider.Advertisement{Lease: time.Minute})
		requireNoError(t, err)
		n.observer = n.AddPeer(node.ModeSeek)
		time.Sleep(visibilityBound)
		failure = findFailure(n)
	})
	knownissue.Report(t, id, failure)
}

// countListings lists the topic for duration, and returns how many listings were refused, and how many were complete and empty.
func (n *issueNetwork) countListings(duration time.Duration) (refusedCount, emptyCount int) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(250 * time.Millisecond) {
		if result, err := n.observer.Seeker().List(n.t.Context(), topicID, seeker.ListOptions{}); err != nil {
			refusedCount++
		} else if len(result.Providers) == 0 {
			emptyCount++
		}
	}
	return refusedCount, emptyCount
}

// The provider crashes before its renewal, and runs again 1 s before its lease ends.
func TestKnownIssueRestartShortlyBeforeTheLeaseEndsLeavesAGap(t *testing.T) {
	runIssueTest(t, "restart-gap", func(n *issueNetwork) error {
		n.StopPeer(issueProviderIndex)
		time.Sleep(time.Until(n.saved.ExpiresAt) - time.Second)
		n.RestartPeer(issueProviderIndex)
		if _, emptyCount := n.countListings(2 * visibilityBound); emptyCount > 0 {
			return fmt.Errorf("%d complete listings lack the running provider", emptyCount)
		}
		return nil
	})
}

// The header that ends the cohort is published 12 s after its activation.
func TestKnownIssueLateHeaderRefusesLookups(t *testing.T) {
	runIssueTest(t, "N152", func(n *issueNetwork) error {
		n.StartEpoch(-12*time.Second, nil, listIndexes(issueCohortSize, 2*issueCohortSize))
		if refusedCount, _ := n.countListings(2 * visibilityBound); refusedCount > 0 {
			return fmt.Errorf("%d listings were refused, although all members run", refusedCount)
		}
		return nil
	})
}

// deadlineRecorder accepts the write deadline without which the API writes no body.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

// sendRequest passes a request from a loopback client to the provider's API, which has the default access settings.
func (n *issueNetwork) sendRequest(method, target string, rewrite func(*http.Request)) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(n.t.Context(), method, "http://"+httpapi.DefaultAddress+target, nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:50000"
	if rewrite != nil {
		rewrite(request)
	}
	httpapi.NewHandler(n.t.Context(), httpapi.Config{Peer: n.Peers[issueProviderIndex]}).ServeHTTP(deadlineRecorder{response}, request)
	return response
}

// The client escapes the slash, and sends no Cohortnet-Topic header. The proxy decodes the path and merges its slashes.
func TestKnownIssueProxyChangesTheTopicOfAPlainClient(t *testing.T) {
	runIssueTest(t, "N82", func(n *issueNetwork) error {
		const target, providerField = "/v1/topics/%2F" + topicName + "/sample", `"provider_id"`
		if direct := n.sendRequest(http.MethodGet, target, nil); strings.Contains(direct.Body.String(), providerField) {
			n.t.Errorf("body=%s without a proxy, expected no provider", direct.Body)
		}
		proxied := n.sendRequest(http.MethodGet, target, func(request *http.Request) {
			request.URL.Path, request.URL.RawPath = path.Clean(request.URL.Path), ""
		})
		if proxied.Code == http.StatusOK && strings.Contains(proxied.Body.String(), providerField) {
			return fmt.Errorf("a sample of topic=%q has the provider of topic=%q", "/"+topicName, topicName)
		}
		return nil
	})
}

// findRefusalsAfterActivation returns an error if listings are refused once the handover to a new header should have ended.
func (n *issueNetwork) findRefusalsAfterActivation() error {
	time.Sleep(outageHeaderLead + 2*visibilityBound)
	if refusedCount, _ := n.countListings(2 * time.Second); refusedCount > 0 {
		return fmt.Errorf("%d listings were refused, although all peers run", refusedCount)
	}
	return nil
}

// The authorities announce the header, and answer no request for its descriptor.
func TestKnownIssueHeaderWithoutItsDescriptorHaltsTheCohort(t *testing.T) {
	runIssueTest(t, "N217", func(n *issueNetwork) error {
		n.SetAuthoritiesDown(true)
		n.StartEpoch(outageHeaderLead, nil, listIndexes(issueCohortSize, 2*issueCohortSize))
		return n.findRefusalsAfterActivation()
	})
}

// addUnpublishedHeader gives only holder the header of generation, whose descriptor only the authorities have.
func addUnpublishedHeader(t *testing.T, n *virtualnet.Network, holder *node.Peer, generation uint64) {
	t.Helper()
	header := *n.Peers[0].Resolver().GetLatestHeader()
	header.Generation, header.Epoch, header.ActivatesAt = generation, generation, time.Now().Add(outageHeaderLead).UnixMilli()
	cohort, _ := n.Peers[0].Resolver().GetCachedCohort(n.Peers[0].Resolver().GetLatestHeader(), 0)
	descriptor := cohort.Descriptor
	descriptor.Epoch = header.Epoch
	term := epoch.Term{Generation: header.Generation, EndsAt: header.ActivatesAt + header.Parameters.EpochDuration}
	header.Cohorts = []epoch.CohortInfo{epoch.NewCohortInfo(&header, term, &descriptor)}
	_, err := holder.Resolver().AddHeader(n.ServeHeader(&header, [][]byte{codec.Encode(&descriptor)}))
	requireNoError(t, err)
}

// A restarted provider asks only the cohorts of its last two headers for the time and for its own record.
func TestKnownIssueProviderWithTwoHeadersThatServersLackIsAbsentAfterARestart(t *testing.T) {
	runIssueTest(t, "N174", func(n *issueNetwork) error {
		n.SetAuthoritiesDown(true)
		n.observer = n.Peers[0]
		for _, generation := range []uint64{2, 3} {
			addUnpublishedHeader(n.t, n.Network, n.Peers[issueProviderIndex], generation)
			time.Sleep(time.Second)
		}
		n.StopPeer(issueProviderIndex)
		time.Sleep(outageHeaderLead)
		n.RestartPeer(issueProviderIndex)
		time.Sleep(time.Minute + 3*visibilityBound)
		if _, emptyCount := n.countListings(2 * time.Second); emptyCount > 0 {
			return fmt.Errorf("%d complete listings lack the running provider", emptyCount)
		}
		return nil
	})
}

// The seeker obtains the last header before the outage, and no serving peer does.
func TestKnownIssueClientWithAHeaderThatServersLackIsRefused(t *testing.T) {
	runIssueTest(t, "N218", func(n *issueNetwork) error {
		n.SetAuthoritiesDown(true)
		addUnpublishedHeader(n.t, n.Network, n.observer, 2)
		return n.findRefusalsAfterActivation()
	})
}
