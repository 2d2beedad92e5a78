package seeker_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The local clock and the introduction agree. The clock check outlasts the fetch, and then shows that both are slow by correction.
func TestFirstSampleIsFetchedDuringClockCheckAndJudgedAfterIt(t *testing.T) {
	const providerCount, checkDuration, lease = 10, time.Second, 30 * time.Second
	for name, test := range map[string]struct {
		correction     time.Duration
		checkErr       error
		expectedReason seeker.Reason
	}{
		"lease has ended":   {correction: 3 * time.Second},
		"snapshot is stale": {correction: 10 * time.Second, expectedReason: seeker.ReasonStale},
		"check fails":       {checkErr: errors.New("no timestamps"), expectedReason: seeker.ReasonClock},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: providerCount}, func(t *testing.T, network *readnet.Network) {
				network.Register(providerCount, lease, readnet.NewContent(providerCount))
				time.Sleep(lease - 4*time.Second)
				checkedAt := time.Now().Add(checkDuration)
				client := network.NewSeeker(func(config *seeker.Config) {
					config.CheckClock = func(ctx context.Context) error {
						return errors.Join(request.Sleep(ctx, time.Until(checkedAt)), test.checkErr)
					}
					config.Now = func() time.Time {
						if time.Now().Before(checkedAt) {
							return time.Now()
						}
						return time.Now().Add(test.correction)
					}
				})
				result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 50})
				if delay := time.Since(checkedAt); delay != 0 {
					t.Errorf("the lookup ended %s after the clock check in virtual time, expected 0", delay)
				}
				if test.expectedReason != "" {
					_ = requireRefusal(t, err, test.expectedReason)
					return
				}
				requireComplete(t, result, err)
				if keys := listKeys(result.Providers); len(keys) != providerCount || slices.Contains(keys, readnet.GetProviderKey(providerCount)) {
					t.Errorf("providerCount=%d, expected the %d with a live lease", len(keys), providerCount)
				}
			})
		})
	}
}
