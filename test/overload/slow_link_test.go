package overload

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
)

// arrivalCounter totals the bytes that reach a socket, before its downlink drops any.
type arrivalCounter struct {
	transport.BatchConn
	byteCount *atomic.Uint64
}

func (c arrivalCounter) ReadBatch(deliver transport.DatagramHandler) error {
	return c.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		c.byteCount.Add(uint64(len(datagram)))
		deliver(datagram, from, arrivedAt)
	})
}

// measureSampleBytes returns the bytes from and to a new seeker for each of its samples, dropped ones included.
func (n *loadedNetwork) measureSampleBytes(link netem.AccessLink) (byteCounts [4]uint64) {
	var arrivedBytes atomic.Uint64
	n.Configure = func(config *node.Config) {
		conn := n.emulator.Wrap(arrivalCounter{transport.NewBatchConn(config.Conn), &arrivedBytes})
		conn.SetAccessLink(link)
		config.Conn = conn
	}
	peer := n.AddPeer(node.ModeSeek)
	for index := range byteCounts {
		startedAt, before := time.Now(), peer.Traffic().SentBytes+arrivedBytes.Load()
		_, err := peer.Seeker().Sample(n.t.Context(), topicID, seeker.SampleOptions{Count: sampleSize})
		if err != nil {
			n.t.Errorf("link=%+v: sample %d failed after %v: %v", link, index, time.Since(startedAt), err)
		}
		time.Sleep(5 * time.Second)
		byteCounts[index] = peer.Traffic().SentBytes + arrivedBytes.Load() - before
	}
	return byteCounts
}

func TestSampleCompletesOverSlowLinks(t *testing.T) {
	long.Require(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startLoadedNetwork(t, 4, netem.AccessLink{UplinkBitsPerSecond: 50e6}, nil)
		fastBytes := n.measureSampleBytes(netem.AccessLink{})
		for _, bitsPerSecond := range []int64{256e3, 512e3} {
			for _, queueDelay := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
				slowBytes := n.measureSampleBytes(netem.AccessLink{UplinkBitsPerSecond: bitsPerSecond, DownlinkBitsPerSecond: bitsPerSecond, QueueDelay: queueDelay})
				t.Logf("bitsPerSecond=%d queueDelay=%v: bytes=%v, on a fast link %v", bitsPerSecond, queueDelay, slowBytes, fastBytes)
				for index := range slowBytes {
					if 2*slowBytes[index] > 3*min(fastBytes[0], fastBytes[index]) { // Later samples on a fast link ask two servers.
						t.Errorf("sample %d: expected at most 1.5 times the bytes of a fast link", index)
					}
				}
			}
		}
	})
}
