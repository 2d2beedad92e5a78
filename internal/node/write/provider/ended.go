package provider

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/protocol/registration"
)

// maxEndedTopicCount bounds the memory and the file of a provider with short-lived topics.
const maxEndedTopicCount = 256

// withdrawalHistory is what a provider keeps of the topics whose files it has removed.
type withdrawalHistory struct {
	// KnownAt is the highest content version of those topics.
	KnownAt int64
	// Topics holds the latest withdrawals, oldest first. It is replaced, never modified.
	Topics []endedTopic
	// NeedsReport is set while the directory can lack some of Topics.
	NeedsReport bool
}

type endedTopic struct {
	Topic       string
	WithdrawnAt int64
}

func (h *withdrawalHistory) addTopic(added endedTopic) {
	if slices.Contains(h.Topics, added) {
		return
	}
	topics := append(slices.DeleteFunc(slices.Clone(h.Topics), func(ended endedTopic) bool { return ended.Topic == added.Topic }), added)
	h.Topics = topics[max(len(topics)-maxEndedTopicCount, 0):]
}

// newTopicState returns the state of a topic without a file. It requires p.mutex.
func (p *Provider) newTopicState(topic string) topicState {
	disk := registration.Disk{Saved: p.history.KnownAt, Known: p.history.KnownAt, IsTracked: true}
	return topicState{topic: topic, Resolver: registration.Resolver{Disk: disk}}
}

func (p *Provider) getHistory() withdrawalHistory {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.history
}

// storeHistory lets a later run place a request after the withdrawals of ended topics, even before it
// has measured its clock. A failure is only logged, because the removal of a topic must not need free space.
// One write serves all callers that wait for it.
func (p *Provider) storeHistory() {
	_ = p.historyLock.Acquire(context.Background(), 1) // cannot fail without a deadline
	defer p.historyLock.Release(1)
	if history := p.getHistory(); !reflect.DeepEqual(history, p.storedHistory) {
		if err := p.store.writeFile(p.store.getHistoryPath(), history); err != nil {
			p.config.Logger.Debug("cannot store the time of a withdrawal", "error", err)
			return
		}
		p.storedHistory = history
	}
}

// watchDirectory states the withdrawals again after a restart of the directory, or once it begins to remember them.
// It spreads them over half of the longest lease, latest first.
func (p *Provider) watchDirectory() {
	for handledGeneration := uint64(0); p.ctx.Err() == nil; {
		changed := p.config.Resolver.Changed()
		if generation := p.findLatestBarrier(); generation > handledGeneration || p.lacksVersion(epoch.Version3) {
			handledGeneration = generation
			p.setNeedsReport(true)
		}
		if history := p.getHistory(); history.NeedsReport && p.config.Resolver.GetLatestHeader() != nil && !p.lacksVersion(epoch.Version3) {
			for _, ended := range slices.Backward(history.Topics) {
				if request.Sleep(p.ctx, rand.N(time.Duration(p.getParameters().MaxLease)*time.Millisecond/time.Duration(2*len(history.Topics)))) == nil {
					p.repeatRelease(ended)
				}
			}
			p.setNeedsReport(p.ctx.Err() != nil || p.lacksVersion(epoch.Version3))
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
	}
}

func (p *Provider) setNeedsReport(needsReport bool) {
	p.mutex.Lock()
	isDirty := p.history.NeedsReport != needsReport && len(p.history.Topics) > 0
	p.history.NeedsReport = needsReport
	p.mutex.Unlock()
	if isDirty {
		p.storeHistory()
	}
}

// repeatRelease skips a topic that has a worker, because that reports a later write.
func (p *Provider) repeatRelease(ended endedTopic) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	topicID, err := record.NewTopicID(ended.Topic)
	isExpired := p.config.Clock.Now().UnixMilli()-ended.WithdrawnAt > message.WithdrawalRetention
	if err != nil || isExpired || p.workers[topicID] != nil || !slices.Contains(p.history.Topics, ended) {
		return
	}
	state := p.newTopicState(ended.Topic)
	state.withdrawnAt = ended.WithdrawnAt
	p.startWorker(topicID, state)
}
