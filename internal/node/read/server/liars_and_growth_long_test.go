//go:build long

package server_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// A liar keeps the last candidate running, and feigns 100 introduction requests per second.
func TestFeignedDemandGetsNoIdleCandidateIntroduced(t *testing.T) {
	long.Require(t)
	runWithReplicas(t, newReserveOptions(), func(t *testing.T, network *readnet.Network) {
		const reserveCount, candidateCount = 80, 160
		last, liar := linknet.GetAddress(readnet.MemberCount+candidateCount-1), network.GetPeerClient(0)
		var reserve []netip.AddrPort
		for index := range reserveCount {
			reserve = append(reserve, linknet.GetAddress(readnet.MemberCount+index))
		}
		recipients := slices.Repeat([]netip.AddrPort{network.Genesis.Authorities[0].Address}, 50)
		introducedCount := 0
		for range 50 {
			rpc.ActivateReplica.Send(liar, &message.ReplicaActivation{Topic: network.Topic, ReplicaCount: candidateCount}, last, last, last)
			rpc.Introduce.CallEach(t.Context(), liar, recipients, &message.IntroductionRequest{Topic: network.Topic}, func(_ int, reply *message.Introduction, err error) {
				for index := 0; err == nil && index < len(reply.Servers); index++ {
					if introducedCount++; !slices.Contains(reserve, reply.Servers[index]) {
						t.Errorf("server=%s is beyond reserveCount=%d", reply.Servers[index], reserveCount)
					}
				}
			})
			if result, err := network.NewSeeker().Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 2}); err != nil || len(result.Providers) != 2 {
				t.Fatalf("result=%+v, err=%v, expected 2 providers", result, err)
			}
			time.Sleep(500 * time.Millisecond)
		}
		status, err := rpc.DescribeReplica.Call(t.Context(), liar, last, &message.ServerProbe{Topic: network.Topic})
		if t.Logf("status=%+v, introducedCount=%d, replicaCount=%d", status, introducedCount, network.CountReplicas()); err != nil || !status.ServesRecords || introducedCount == 0 {
			t.Errorf("err=%v, expected introductions and a running last candidate", err)
		}
	})
}

// Every fifth candidate answers nothing, so its children lose their parent. Only a real stall holds the growth.
func TestSilentParentsDoNotHoldGrowth(t *testing.T) {
	long.Require(t)
	const reserveCount, minGrownCount = 80, 100
	for _, isStalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStalled=%t", isStalled), func(t *testing.T) {
			runWithReplicas(t, newReserveOptions(), func(t *testing.T, network *readnet.Network) {
				network.SetCondition(readnet.Condition{IsStalled: isStalled})
				network.Intercept(func(peerIndex int, _, response []byte) []byte {
					if peerIndex >= readnet.MemberCount && (peerIndex-readnet.MemberCount)%5 == 0 {
						return nil
					}
					return response
				})
				time.Sleep(15 * time.Second)
				report := &message.ServerProbe{Topic: network.Topic, ReplicaCount: reserveCount, Weight: 100}
				for range 1500 {
					for _, index := range []int{1, 31, 62} {
						network.ServeRequest(t.Context(), readnet.MemberCount+index, rpc.ProbeServer.EncodeRequest(network.GetPeerClient(0), report))
					}
					time.Sleep(10 * time.Millisecond)
				}
				replicaCount := network.CountReplicas()
				if t.Logf("replicaCount=%d", replicaCount); replicaCount >= minGrownCount == isStalled {
					t.Errorf("expected minGrownCount=%d replicas exactly without a stall", minGrownCount)
				}
			})
		})
	}
}
