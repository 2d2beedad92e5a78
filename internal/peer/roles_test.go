package peer

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/admission"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/fixture"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/resolver"
	"example.com/cohortnet/internal/wire"
)

func TestReplayedAnnouncementOfOldGenerationIsIgnored(t *testing.T) {
	directory := fixture.NewDirectory()
	genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Key: record.GetPublicKey(directory.Key)}}}
	directory.Network = genesis.NetworkID()
	var announcements []*wire.Announcement
	for range 2 * admission.MaxAnnouncementCount {
		announcements = append(announcements, &wire.Announcement{Header: directory.SignHeader(directory.AddGeneration(0, 1, nil))})
	}
	p := &Peer{resolver: resolver.New(resolver.Config{Genesis: genesis, Now: time.Now})}
	for _, announcement := range slices.Backward(announcements) {
		p.handleAnnouncement(announcement)
	}
	if headerCount := len(p.resolver.ListHeaders()); headerCount != admission.MaxAnnouncementCount {
		t.Errorf("headerCount=%d, expected %d", headerCount, admission.MaxAnnouncementCount)
	}
}
