package seeker_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The calls of the first second occupy all seven members until they time out.
func TestLookupOutlastsShortSilenceOfAllMembers(t *testing.T) {
	for name, isWithheld := range map[string]func([]byte) bool{"pin": rpc.Pin.Matches, "records": rpc.FetchRanks.Matches, "all": func([]byte) bool { return true }} {
		for _, isReturning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isReturning=%t", name, isReturning), func(t *testing.T) {
				runOnNetwork(t, readnet.Options{ProviderCount: 60}, func(t *testing.T, network *readnet.Network) {
					client := network.NewSeeker()
					if isReturning {
						requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
						time.Sleep(5 * time.Second)
					}
					startedAt := time.Now()
					network.Intercept(func(_ int, request, response []byte) []byte {
						if isWithheld(request) && time.Since(startedAt) < time.Second {
							return nil
						}
						return response
					})
					requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
				})
			})
		}
	}
}
