package follower

import (
	"context"
	"slices"
	"time"

	"example.com/cohortnet/internal/network/rpc"
)

// refreshTimeout bounds a request for a newer header, which delays the next update.
const refreshTimeout = 2 * time.Second

// discardFutureVersions removes the versions that a backward correction of the clock has left in the future.
// They would outrank every later snapshot until their timestamp.
func (f *Follower) discardFutureVersions() {
	now := f.config.Client.Now()
	isFromFuture := func(v *Version) bool { return v.Pin.IsFromFuture(now) }
	if f.findVersion(isFromFuture) == nil || !f.config.Client.IsClockVerified() {
		return
	}
	f.applyChange(func() {
		f.versions = slices.DeleteFunc(f.versions, isFromFuture)
		f.announced = newAnnouncement(nil, nil)
		f.discardCount++
	})
}

// refreshHeaderIfStalled asks for a newer header while updates yield no complete snapshot. Members
// normally supply it, but all of those in the cached one can have left.
func (f *Follower) refreshHeaderIfStalled(ctx context.Context, updateErr error) {
	client := f.config.Client
	if pin := f.getCurrentPin(); pin != nil && pin.IsComplete(client.Now()) {
		f.refreshBackoff.Reset()
		f.refreshAt = time.Time{}
		return
	}
	if rpc.IsOverload(updateErr) || time.Now().Before(f.refreshAt) {
		return
	}
	if !f.refreshAt.IsZero() {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = client.Config().Resolver.Refresh(ctx) // The next update reports its own failure.
	}
	f.refreshAt = time.Now().Add(f.refreshBackoff.NextDelay())
}
