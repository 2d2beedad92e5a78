package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/cluster"
	"example.com/cohortnet/internal/testing/scenario"
)

// writeTimeout bounds one call of Advertise or Withdraw. The peer keeps trying afterwards.
const writeTimeout = 10 * time.Second

// topicWriter makes one peer's scheduled calls of Advertise and Withdraw for one topic. It does not
// repeat a finished call after a restart, because the peer must continue from its own disk.
type topicWriter struct {
	topic     string
	tags      []string
	writes    []scheduledWrite
	nextIndex int
}

// scheduledWrite is a withdrawal if lease is zero.
type scheduledWrite struct{ at, lease time.Duration }

func newTopicWriters(registrations []scenario.Registration, tags []string) []*topicWriter {
	var writers []*topicWriter
	for _, registration := range registrations {
		index := slices.IndexFunc(writers, func(writer *topicWriter) bool { return writer.topic == registration.Topic })
		if index < 0 {
			index, writers = len(writers), append(writers, &topicWriter{topic: registration.Topic, tags: tags})
		}
		writer := writers[index]
		writer.writes = append(writer.writes, scheduledWrite{at: registration.Advertise, lease: registration.Lease})
		if registration.Withdraw != scenario.Never {
			writer.writes = append(writer.writes, scheduledWrite{at: registration.Withdraw})
		}
	}
	return writers
}

// runWrites makes the remaining calls until ctx ends. Of several overdue calls it makes only the last.
func (w *topicWriter) runWrites(ctx context.Context, timeline timeline, node *node.Peer, recordIntent func(topic string, advertises bool)) error {
	for ; w.nextIndex < len(w.writes); w.nextIndex++ {
		if successor := w.nextIndex + 1; successor < len(w.writes) && w.writes[successor].at <= timeline.getOffset() {
			continue
		}
		write := w.writes[w.nextIndex]
		if !timeline.sleepUntil(ctx, write.at) {
			return nil
		}
		recordIntent(w.topic, write.lease != 0)
		err := w.sendWrite(ctx, node, write)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, provider.ErrInvalidArgument) || errors.Is(err, provider.ErrTopicLimit) {
			return fmt.Errorf("write registration: topic=%q: %w", w.topic, err)
		}
		if err != nil && !errors.Is(err, provider.ErrNotSaved) {
			// The peer rejected the call, as it does with a full disk.
			recordIntent(w.topic, false)
			timeline.sleepUntil(ctx, timeline.getOffset()+time.Second)
			w.nextIndex--
		}
	}
	return nil
}

func (w *topicWriter) sendWrite(ctx context.Context, node *node.Peer, write scheduledWrite) (err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if write.lease == 0 {
		_, err = node.Withdraw(ctx, w.topic)
	} else {
		advertisement := cluster.BuildAdvertisement(node, write.lease)
		advertisement.Tags = w.tags
		_, err = node.Advertise(ctx, w.topic, advertisement)
	}
	return err
}
