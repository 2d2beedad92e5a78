package fetch

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

func TestCircuitBreakerThrottlesOnlyTheFailingTopic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var breaker circuitBreaker
		breaker.outages, _ = lru.New[record.TopicID, *topicOutage](maxTopicCount)
		failing, other, countByScope := record.TopicID{1}, record.TopicID{2}, map[searchScope]int{}
		for range 600 {
			scope, cause := breaker.admitSearch(failing)
			countByScope[scope]++
			if scope != scopeNone {
				breaker.recordFailure(failing, rpc.ErrOverloaded)
			} else if !errors.Is(cause, rpc.ErrOverloaded) {
				t.Fatalf("cause=%v, expected the last error", cause)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if full, narrow := countByScope[scopeFull], countByScope[scopeNarrow]; full < 3 || full > 6 || narrow < 13 || narrow > 28 {
			t.Errorf("countByScope=%v in one minute, expected a search every 2 to 4 s and few full ones", countByScope)
		}
		otherScope, _ := breaker.admitSearch(other)
		breaker.recordSuccess(failing)
		if scope, _ := breaker.admitSearch(failing); scope != scopeFull || otherScope != scopeFull {
			t.Errorf("scope=%d after a success, otherScope=%d, expected full searches", scope, otherScope)
		}
	})
}
