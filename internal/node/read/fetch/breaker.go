package fetch

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

const (
	// An outage begins with outageFailureCount searches in a row that met overload or silence, each within outageLifetime of the last.
	outageFailureCount = 2
	outageLifetime     = 8 * time.Second
	// maxOutageDelay bounds the time for which a client misses the end of an outage.
	maxOutageDelay = 4 * time.Second
	// Every fullSearchInterval-th search of an outage is a full one, because hints may lead only to liars.
	fullSearchInterval = 8
	// The other searches ask up to narrowCallCount servers in turn, because one can be busy without an overload.
	narrowCallCount = 2
)

// searchScope is how much a search may ask.
type searchScope uint8

const (
	scopeFull searchScope = iota
	scopeNarrow
	scopeNone
)

type topicOutage struct {
	cause                     error
	failureCount, searchCount int
	failedAt, retryAt         time.Time
	backoff                   request.Backoff
}

// circuitBreaker keeps a client's lookups from sustaining an overload. A failing search asks many
// servers, so while those of a topic fail, most lookups repeat the last error without asking any.
type circuitBreaker struct {
	mutex   sync.Mutex
	outages *lru.Cache[record.TopicID, *topicOutage]
}

// admitSearch returns the scope of the next search for topic and, for scopeNone, the error to report.
func (b *circuitBreaker) admitSearch(topic record.TopicID) (searchScope, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	outage := b.findOutage(topic)
	if outage == nil || outage.failureCount < outageFailureCount {
		return scopeFull, nil
	}
	if time.Now().Before(outage.retryAt) {
		return scopeNone, outage.cause
	}
	outage.retryAt = time.Now().Add(outage.backoff.NextDelay())
	outage.searchCount++
	if outage.searchCount%fullSearchInterval == 0 {
		return scopeFull, nil
	}
	return scopeNarrow, nil
}

func (b *circuitBreaker) recordFailure(topic record.TopicID, cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	outage := b.findOutage(topic)
	if outage == nil {
		outage = &topicOutage{backoff: request.Backoff{Initial: maxOutageDelay / 2, Max: maxOutageDelay}}
		b.outages.Add(topic, outage)
	}
	outage.cause = cause
	outage.failureCount++
	outage.failedAt = time.Now()
}

func (b *circuitBreaker) recordSuccess(topic record.TopicID) { b.outages.Remove(topic) }

// findOutage requires b.mutex.
func (b *circuitBreaker) findOutage(topic record.TopicID) *topicOutage {
	if outage, found := b.outages.Get(topic); found && time.Since(outage.failedAt) < outageLifetime {
		return outage
	}
	return nil
}
