package endtoend

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	topicName = "transcode-av1"
	// visibilityBound is the promised delay from "saved" to "in every complete result".
	visibilityBound = 10 * time.Second
)

var topicID, _ = record.NewTopicID(topicName)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setProvideMode(config *node.Config) { config.Mode = node.ModeProvide }

func advertiseTopic(t *testing.T, p *node.Peer, lease time.Duration) record.Record {
	t.Helper()
	confirmation, err := p.Advertise(testnet.NewContext(t), topicName, provider.Advertisement{Lease: lease})
	requireNoError(t, err)
	return confirmation.Record
}

// findRecord returns the live record of key, or nil if its absence is proven.
func findRecord(ctx context.Context, seeker *node.Peer, key record.PublicKey) (*record.Verified, error) {
	result, err := seeker.Seeker().FindProvider(ctx, topicID, key)
	if err != nil || len(result.Providers) == 0 {
		return nil, err
	}
	return &result.Providers[0].Record, nil
}

// waitForRecord returns once seeker finds a live record of key with an issue time after issuedAfter.
func waitForRecord(t *testing.T, seeker *node.Peer, key record.PublicKey, issuedAfter int64) {
	t.Helper()
	testnet.WaitForSuccess(t, func() error {
		found, err := findRecord(t.Context(), seeker, key)
		if err == nil && (found == nil || found.IssuedAt() <= issuedAfter) {
			return fmt.Errorf("provider=%s has no live record issued after %d", key, issuedAfter)
		}
		return err
	})
}

func waitForAbsence(t *testing.T, seeker *node.Peer, key record.PublicKey) {
	t.Helper()
	testnet.WaitUntil(t, testnet.Timeout, "the record is proven absent", func() bool {
		found, err := findRecord(t.Context(), seeker, key)
		return found == nil && err == nil
	})
}
