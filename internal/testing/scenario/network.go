package scenario

import (
	"time"

	"example.com/cohortnet/internal/testing/netem"
)

// Network describes the emulated links. Endpoints are spread evenly over the regions.
type Network struct {
	Regions []string `json:"regions"`
	// RoundTripMillis is a square matrix with one row per region.
	RoundTripMillis [][]float64 `json:"round_trip_ms"`
	// JitterMillis bounds the random delay that is added to each packet.
	JitterMillis float64 `json:"jitter_ms"`
	// Loss is the probability that a packet is dropped.
	Loss float64 `json:"loss"`
	// PeerMegabitsPerSecond caps the egress of each socket. Zero is unlimited.
	PeerMegabitsPerSecond float64 `json:"peer_mbit_s"`
	// BudgetMegabitsPerSecond is the bandwidth budget of each serving peer. Zero selects the default.
	BudgetMegabitsPerSecond float64 `json:"budget_mbit_s,omitempty"`
	// Links replaces PeerMegabitsPerSecond for peers and seekers.
	Links []LinkClass `json:"links"`
}

// LinkClass is one entry of the weighted mix from which each peer and seeker draws its netem.AccessLink.
type LinkClass struct {
	Weight                    float64  `json:"weight"`
	UplinkMegabitsPerSecond   float64  `json:"uplink_mbit_s"`
	DownlinkMegabitsPerSecond float64  `json:"downlink_mbit_s"`
	Queue                     Duration `json:"queue"`
	BurstLoss                 float64  `json:"burst_loss"`
	BurstDuration             Duration `json:"burst_duration"`
}

const bitsPerMegabit = 1e6

// GetBandwidthBudget returns node.Config.BandwidthBudget.
func (n *Network) GetBandwidthBudget() int { return int(n.BudgetMegabitsPerSecond * bitsPerMegabit) }

// IsEmulated reports whether any link is imperfect.
func (n *Network) IsEmulated() bool {
	return len(n.Regions) > 0 || n.PeerMegabitsPerSecond > 0 || len(n.Links) > 0
}

// GetDefaultAccessLink returns the link of an authority, and of every socket if there are no link classes.
func (n *Network) GetDefaultAccessLink() netem.AccessLink {
	return netem.AccessLink{UplinkBitsPerSecond: int64(n.PeerMegabitsPerSecond * bitsPerMegabit)}
}

// DrawAccessLink returns the link of the peer or seeker that indexes identify.
func (s *Scenario) DrawAccessLink(indexes ...int) netem.AccessLink {
	classes := s.Network.Links
	if len(classes) == 0 {
		return s.Network.GetDefaultAccessLink()
	}
	mix := newDistribution(len(classes), func(index int) float64 { return classes[index].Weight })
	class := classes[mix.drawIndex(s.NewRandom("link", indexes...))]
	return netem.AccessLink{
		UplinkBitsPerSecond:   int64(class.UplinkMegabitsPerSecond * bitsPerMegabit),
		DownlinkBitsPerSecond: int64(class.DownlinkMegabitsPerSecond * bitsPerMegabit),
		QueueDelay:            time.Duration(class.Queue),
		BurstLoss:             class.BurstLoss,
		BurstDuration:         time.Duration(class.BurstDuration),
	}
}

// BuildLinks returns the emulator's matrix of one-way links.
func (n *Network) BuildLinks() [][]netem.Link {
	const millisecond = float64(time.Millisecond)
	links := make([][]netem.Link, len(n.Regions))
	for source, row := range n.RoundTripMillis {
		for _, roundTripMillis := range row {
			links[source] = append(links[source], netem.Link{
				Delay:  time.Duration(roundTripMillis / 2 * millisecond),
				Jitter: time.Duration(n.JitterMillis * millisecond),
				Loss:   n.Loss,
			})
		}
	}
	return links
}
