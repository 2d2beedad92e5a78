package node

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestReplayedAnnouncementOfOldGenerationIsIgnored(t *testing.T) {
	directory := fixture.NewDirectory()
	genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Key: record.GetPublicKey(directory.Key)}}}
	directory.Network = genesis.NetworkID()
	var announcements []*message.Announcement
	for range 2 * enrollment.MaxAnnouncementCount {
		announcements = append(announcements, &message.Announcement{Header: new(directory.SignHeader(directory.AddGeneration(0, 1, nil)))})
	}
	p := &Peer{Reader: Reader{resolver: resolver.New(resolver.Config{Genesis: genesis, Now: time.Now})}}
	for _, announcement := range slices.Backward(announcements) {
		p.handleAnnouncement(announcement)
	}
	if headerCount := len(p.resolver.ListHeaders()); headerCount != enrollment.MaxAnnouncementCount {
		t.Errorf("headerCount=%d, expected %d", headerCount, enrollment.MaxAnnouncementCount)
	}
}
