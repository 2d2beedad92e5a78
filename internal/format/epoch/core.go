package epoch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// HeaderScalars holds the fields of a Header that every HeaderView has.
type HeaderScalars struct {
	ProtocolVersion        int
	Network                record.NetworkID
	Generation, Epoch      uint64
	ActivatesAt, ExpiresAt int64
	RosterSize             int
}

func (h *Header) getScalars() HeaderScalars {
	return HeaderScalars{h.ProtocolVersion, h.Network, h.Generation, h.Epoch, h.ActivatesAt, h.ExpiresAt, h.RosterSize}
}

// HeaderCore is what the authorities sign of a header with sections.
type HeaderCore struct {
	_ struct{} `cbor:",toarray"`
	HeaderScalars
	// Link is the first of Header.Extensions, if there is one.
	Link codec.Extensions
	// ChainDigest is the ComputeChainDigest of Header.Replacements.
	ChainDigest []byte
	// Schedules holds the distinct CohortSchedule values, packed. ScheduleIndexes selects one for each cohort.
	Schedules, ScheduleIndexes []byte
	SectionRoot                merkle.Hash
}

func (h *Header) buildCore(sectionRoot merkle.Hash) HeaderCore {
	table := h.buildScheduleTable()
	core := HeaderCore{HeaderScalars: h.getScalars(), ChainDigest: ComputeChainDigest(h.Replacements), ScheduleIndexes: table.indexes, SectionRoot: sectionRoot}
	if link, _ := h.splitExtensions(); len(link) > 0 {
		core.Link = link
	}
	for _, s := range table.schedules {
		for _, offset := range [scheduleFieldCount]int64{
			int64(h.Generation - s.Generation), h.ActivatesAt - s.ActivatesAt, s.ExpiresAt - s.ActivatesAt,
			int64(s.Generation - s.Term.Generation), s.Term.EndsAt - s.ActivatesAt, int64(s.Size),
		} {
			core.Schedules = binary.AppendVarint(core.Schedules, offset)
		}
	}
	return core
}

func (c *HeaderCore) computeDigest() merkle.Hash { return codec.ComputeDigest("cohortnet/header/3", c) }

// CohortSchedule is a CohortInfo without the digests and keys. The cohorts that rotate together share one.
type CohortSchedule struct {
	Generation             uint64
	ActivatesAt, ExpiresAt int64
	Term                   Term
	Size                   int
}

// scheduleFieldCount is the number of varints in a packed CohortSchedule.
const scheduleFieldCount = 6

// GetSchedule returns the part of c that every HeaderView has.
func (c *CohortInfo) GetSchedule() CohortSchedule {
	return CohortSchedule{c.Generation, c.ActivatesAt, c.ExpiresAt, c.Term, c.Size}
}

// scheduleTable holds the schedule of every cohort of a header, each distinct one once.
type scheduleTable struct {
	schedules []CohortSchedule
	// indexes has an index of schedules for each cohort.
	indexes []byte
}

// buildScheduleTable ignores the cohorts beyond MaxCohortCount, which no valid header has.
func (h *Header) buildScheduleTable() scheduleTable {
	table := scheduleTable{indexes: make([]byte, min(len(h.Cohorts), MaxCohortCount))}
	for cohort := range table.indexes {
		schedule := h.Cohorts[cohort].GetSchedule()
		index := slices.Index(table.schedules, schedule)
		if index < 0 {
			index, table.schedules = len(table.schedules), append(table.schedules, schedule)
		}
		table.indexes[cohort] = byte(index)
	}
	return table
}

func (c *HeaderCore) decodeScheduleTable() (scheduleTable, error) {
	table := scheduleTable{indexes: c.ScheduleIndexes}
	for packed := bytes.NewReader(c.Schedules); packed.Len() > 0; {
		var offsets [scheduleFieldCount]int64
		for i := range offsets {
			var err error
			if offsets[i], err = binary.ReadVarint(packed); err != nil {
				return scheduleTable{}, fmt.Errorf("%w: cohort schedule with index=%d: %w", codec.ErrMalformed, len(table.schedules), err)
			}
		}
		generation, activatesAt := c.Generation-uint64(offsets[0]), c.ActivatesAt-offsets[1]
		term := Term{Generation: generation - uint64(offsets[3]), EndsAt: activatesAt + offsets[4]}
		table.schedules = append(table.schedules, CohortSchedule{generation, activatesAt, activatesAt + offsets[2], term, int(offsets[5])})
	}
	if len(table.indexes) == 0 || int(slices.Max(table.indexes)) >= len(table.schedules) {
		return scheduleTable{}, fmt.Errorf("%w: header core has cohortCount=%d, and an index beyond scheduleCount=%d", codec.ErrMalformed, len(table.indexes), len(table.schedules))
	}
	return table, nil
}

// topicRoots tells, for every topic, which cohort certifies its snapshots and how it is divided.
type topicRoots struct {
	_ struct{} `cbor:",toarray"`
	// CohortCount and Ranges are those of the Layout.
	CohortCount int
	Ranges      []TopicRange
	// Splits has an element for each split topic, and Stripes one for each of Header.TopicStripes. Both are in ascending order.
	Splits, Stripes []topicDivision
}

// topicDivision states that Topic has PartCount shards or stripes.
type topicDivision struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	PartCount int
}

func (h *Header) describeRoots() topicRoots {
	roots := topicRoots{CohortCount: h.Layout.CohortCount}
	if len(h.Layout.Ranges) > 0 {
		roots.Ranges = h.Layout.Ranges
	}
	for i, split := range h.Layout.Splits {
		if i == 0 || split.Topic != h.Layout.Splits[i-1].Topic {
			roots.Splits = append(roots.Splits, topicDivision{Topic: split.Topic, PartCount: 1})
		}
		roots.Splits[len(roots.Splits)-1].PartCount += len(split.Children()) - 1
	}
	for i := range h.TopicStripes {
		roots.Stripes = append(roots.Stripes, topicDivision{Topic: h.TopicStripes[i].Topic, PartCount: 1 << h.TopicStripes[i].Depth})
	}
	return roots
}

func findDivision(divisions []topicDivision, topic record.TopicID) (index int, found bool) {
	return slices.BinarySearchFunc(divisions, topic, func(d topicDivision, topic record.TopicID) int { return bytes.Compare(d.Topic[:], topic[:]) })
}
