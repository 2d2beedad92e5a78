package provider

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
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
	state := topicState{topic: topic, isTracked: true}
	state.Saved, state.Known = p.history.KnownAt, p.history.KnownAt
	return state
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
	writeIndex := p.startedHistoryWriteCount.Load()
	_ = p.historyLock.Acquire(context.Background(), 1) // cannot fail without a deadline
	defer p.historyLock.Release(1)
	if p.storedHistoryWriteIndex > writeIndex {
		return
	}
	writeIndex = p.startedHistoryWriteCount.Add(1)
	if err := p.store.saveHistory(p.getHistory()); err != nil {
		p.config.Logger.Debug("cannot store the time of a withdrawal", "error", err)
		return
	}
	p.storedHistoryWriteIndex = writeIndex
}

// watchDirectory states the withdrawals again after a restart of the directory, or a period of protocol version 2.
func (p *Provider) watchDirectory() {
	var handledGeneration uint64
	for p.ctx.Err() == nil {
		changed := p.config.Resolver.Changed()
		if generation := p.findLatestBarrier(); generation > handledGeneration || p.lacksWithdrawalMemory() {
			handledGeneration = generation
			p.setNeedsReport(true)
		}
		if p.hasWithdrawalMemory() && p.getHistory().NeedsReport {
			p.repeatReleases()
			p.setNeedsReport(p.ctx.Err() != nil || !p.hasWithdrawalMemory())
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

// repeatReleases spreads the releases over half of the longest lease, latest first.
func (p *Provider) repeatReleases() {
	topics := p.getHistory().Topics
	for _, ended := range slices.Backward(topics) {
		maxDelay := time.Duration(p.getParameters().MaxLease) * time.Millisecond / time.Duration(2*len(topics))
		if request.Sleep(p.ctx, rand.N(maxDelay)) != nil {
			return
		}
		p.repeatRelease(ended)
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
