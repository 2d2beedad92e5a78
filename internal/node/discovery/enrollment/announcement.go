package enrollment

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

var errMissingHeader = errors.New("the announcement omits a header that is not cached")

// HeaderCache holds the peer's verified headers. resolver.Resolver implements it.
type HeaderCache interface {
	GetLatestGeneration() uint64
	GetSignedHeader(generation uint64) *epoch.SignedHeader
	AddDifference(*epoch.HeaderDifference) (*epoch.Header, error)
}

func (c *Client) handleAnnounce(_ context.Context, _ netip.AddrPort, announcement *message.Announcement) (*message.AnnounceResponse, error) {
	err := c.deliverAnnouncement(announcement)
	if errors.Is(err, errMissingHeader) {
		return &message.AnnounceResponse{NeedsHeader: true}, nil
	}
	return &message.AnnounceResponse{}, err
}

// answerHeaderRequest reports the peer's latest header if response asks for it.
func (c *Client) answerHeaderRequest(ctx context.Context, authority epoch.Authority, response *message.CheckInResponse) {
	if c.config.Headers == nil || len(response.Announcements) == 0 || response.Announcements[0].Generation != message.HeaderRequestGeneration {
		return
	}
	if latest := c.config.Headers.GetSignedHeader(c.config.Headers.GetLatestGeneration()); latest != nil {
		ctx, cancel := context.WithTimeout(ctx, maxRetryDelay)
		defer cancel()
		_, _ = rpc.ReportHeader.Call(ctx, c.config.Client, authority.Address, latest) // the authority asks again at the next check-in
	}
}

func (c *Client) deliverAnnouncement(announcement *message.Announcement) error {
	if c.config.OnAnnouncement == nil {
		return nil
	}
	if announcement.Header == nil {
		// Anyone can replay an old difference, which is not worth its verification.
		if difference := announcement.Difference; difference != nil && difference.Generation+MaxAnnouncementCount > c.config.Headers.GetLatestGeneration() {
			_, _ = c.config.Headers.AddDifference(difference) // After a failure the peer asks for the whole header.
		}
		announcement.Header = c.config.Headers.GetSignedHeader(announcement.Generation)
	}
	if announcement.Header == nil {
		return errMissingHeader
	}
	cohortCount := min(announcement.Header.Header.Layout.CohortCount, epoch.MaxCohortCount)
	if len(announcement.Seats) > cohortCount || len(announcement.Replicas) > cohortCount {
		return fmt.Errorf("%w: announcement has seatCount=%d, replicaSlotCount=%d, cohortCount=%d",
			codec.ErrMalformed, len(announcement.Seats), len(announcement.Replicas), cohortCount)
	}
	c.config.OnAnnouncement(announcement)
	return nil
}
