package provider

import (
	"context"
	"math/rand/v2"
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
	if history := p.getHistory(); history.KnownAt != p.storedHistory.KnownAt || !slices.Equal(history.Topics, p.storedHistory.Topics) {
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
	for handledGeneration, needsReport := uint64(0), false; p.ctx.Err() == nil; {
		changed, generation := p.config.Resolver.Changed(), p.findLatestBarrier()
		needsReport = needsReport || generation > handledGeneration || p.lacksVersion(epoch.Version3)
		if topics := p.getHistory().Topics; needsReport && !p.lacksVersion(epoch.Version3) {
			handledGeneration, needsReport = generation, false
			for _, ended := range slices.Backward(topics) {
				if request.Sleep(p.ctx, rand.N(time.Duration(p.getParameters().MaxLease)*time.Millisecond/time.Duration(2*len(topics)))) == nil {
					p.repeatRelease(ended)
				}
			}
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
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
