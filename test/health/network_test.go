// Package health tests what nodes report about themselves during faults.
package health

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/faultfs"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	topicName  = "workers"
	cohortSize = 4
	// The peers are the members of cohort 0, those of cohort 1, and one provider.
	providerIndex = 2 * cohortSize
	headerLead    = 5 * time.Second
)

// network is a virtual network in which each peer has a faulty disk, clock and link.
type network struct {
	*virtualnet.Network
	t        *testing.T
	emulator *netem.Emulator
	// disks and clockOffsets are indexed by data directory.
	disks        map[string]*faultfs.FS
	clockOffsets map[string]*atomic.Int64
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newNetwork returns a network without a header.
func newNetwork(t *testing.T) *network {
	parameters := epoch.LocalParameters()
	parameters.CohortSize = cohortSize
	parameters.CohortCount = 2
	parameters.DefaultLease = time.Minute.Milliseconds()
	parameters.MaxLease = time.Minute.Milliseconds()
	emulator, err := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: 40 * time.Millisecond}}}})
	requireNoError(t, err)
	t.Cleanup(emulator.Close)
	n := &network{
		Network: virtualnet.New(t, parameters, 0), t: t, emulator: emulator,
		disks: map[string]*faultfs.FS{}, clockOffsets: map[string]*atomic.Int64{},
	}
	n.Configure = func(config *node.Config) {
		disk, clockOffset := faultfs.New(), new(atomic.Int64)
		n.disks[config.Directory] = disk
		n.clockOffsets[config.Directory] = clockOffset
		config.FS = disk
		config.Conn = emulator.Wrap(config.Conn)
		config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	}
	for range providerIndex {
		n.AddPeer(node.ModeServe)
	}
	n.AddPeer(node.ModeProvide)
	return n
}

// startNetwork returns a network whose lookups of topicName are complete.
func startNetwork(t *testing.T) *network {
	n := newNetwork(t)
	n.StartEpoch(headerLead, nil, []int{0, 1, 2, 3}, []int{4, 5, 6, 7})
	time.Sleep(headerLead)
	_, err := n.Peers[providerIndex].Advertise(testnet.NewContext(t), topicName, provider.Advertisement{})
	requireNoError(t, err)
	time.Sleep(10 * time.Second)
	return n
}

func (n *network) getDisk(index int) *faultfs.FS { return n.disks[n.GetConfig(index).Directory] }

func (n *network) setClockOffset(index int, offset time.Duration) {
	n.clockOffsets[n.GetConfig(index).Directory].Store(int64(offset))
}

// blockTraffic drops the datagrams for which isBlocked holds. Its arguments say whether the sender and the receiver are in indexes.
func (n *network) blockTraffic(indexes []int, isBlocked func(hasSender, hasReceiver bool) bool) {
	isListed := map[netip.AddrPort]bool{}
	for _, index := range indexes {
		isListed[n.Peers[index].Address()] = true
	}
	n.emulator.SetPartition(func(from, to netip.AddrPort) bool { return isBlocked(isListed[from], isListed[to]) })
}
