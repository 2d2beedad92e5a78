package epoch

import "example.com/cohortnet/internal/format/record"

// TopicReader is a Header or a HeaderView, for the code that both servers and lookups run.
type TopicReader interface {
	GetParameters() *Parameters
	GetRegions() []Region
	FindRootCohort(record.TopicID) CohortID
	CountShards(record.TopicID) int
	ListStripes(record.TopicID) []StripeID
	FindStripeLists(StripeID) (lists []ListInfo, isKnown bool)
}

// GetParameters implements TopicReader.
func (v *HeaderView) GetParameters() *Parameters { return v.Parameters }

// GetRegions implements TopicReader.
func (v *HeaderView) GetRegions() []Region { return v.Regions }

// GetParameters implements TopicReader.
func (h *Header) GetParameters() *Parameters { return &h.Parameters }

// GetRegions implements TopicReader.
func (h *Header) GetRegions() []Region { return h.Regions }

// FindRootCohort implements TopicReader.
func (h *Header) FindRootCohort(topic record.TopicID) CohortID {
	return h.FindOwner(GetRootShard(topic))
}

// CountShards implements TopicReader.
func (h *Header) CountShards(topic record.TopicID) int { return len(h.Layout.ListLeaves(topic)) }

// FindStripeLists implements TopicReader.
func (h *Header) FindStripeLists(stripe StripeID) ([]ListInfo, bool) {
	return h.GetStripeLists(stripe), true
}
