package host

import (
	"errors"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/manifest"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// View is what a host serves to readers. It is immutable, so they need no lock.
type View struct {
	Seats []SeatView
	// StorageError is the result of the latest disk operation.
	StorageError error

	retired      []retiredView
	defaultLease int64
}

// retiredView is the last view of a retired seat, whose records are served until dropAt.
type retiredView struct {
	*seat.View
	manifests *manifest.View
	dropAt    int64
}

// SeatView describes one running seat.
type SeatView struct {
	*seat.View
	Cohort epoch.CohortID
	// IsInherited is set once the successors have the seat's state.
	IsInherited bool
	// ServesFrom is the later of the cohort's activation and the seat's start in this process.
	ServesFrom int64
	Manifests  *manifest.View
}

func (s *hostedSeat) getView() SeatView {
	view := SeatView{
		View: s.core.View(), Cohort: s.id,
		IsInherited: s.core.IsInherited(), ServesFrom: max(s.info.ActivatesAt, s.startedAt),
	}
	if s.certifier != nil {
		view.Manifests = s.certifier.View()
	}
	return view
}

func (h *Host) publishView() {
	isCurrent := func(s *hostedSeat, view SeatView) bool { return s.getView() == view }
	if slices.EqualFunc(h.seats, h.view.Seats, isCurrent) && slices.Equal(h.retiredViews, h.view.retired) && errors.Is(h.view.StorageError, h.storageError) {
		return
	}
	h.view = &View{Seats: make([]SeatView, len(h.seats)), StorageError: h.storageError, retired: slices.Clone(h.retiredViews), defaultLease: h.config.Parameters.DefaultLease}
	for index, s := range h.seats {
		h.view.Seats[index] = s.getView()
	}
}

// GetIndexProof returns the best proof of topic's root shard, which is a leaf or a manifest, or nil.
func (v *View) GetIndexProof(topic record.TopicID, now int64) (best *snapshot.IndexProof) {
	for i := range v.Seats {
		proof := v.Seats[i].Manifests.GetIndexProof(topic, now)
		if proof == nil {
			proof = v.Seats[i].GetIndexProof(epoch.GetRootShard(topic), now)
		}
		if proof != nil && (best == nil || proof.CompareQuality(best, now, v.defaultLease) > 0) {
			best = proof
		}
	}
	return best
}

// GetShard returns the version of a shard that has root, if one of the seats holds it.
func (v *View) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	for i := range v.Seats {
		if shard, found := v.Seats[i].GetShard(id, root); found {
			return shard, true
		}
	}
	for _, retired := range v.retired {
		if shard, found := retired.GetShard(id, root); found {
			return shard, true
		}
	}
	return snapshot.Shard{}, false
}

// FindShardTree returns the tree with root of a manifest of topic that one of the seats has signed, or nil.
func (v *View) FindShardTree(topic record.TopicID, root merkle.Hash) *snapshot.ShardTree {
	for i := range v.Seats {
		if tree := v.Seats[i].Manifests.FindShardTree(topic, root); tree != nil {
			return tree
		}
	}
	for _, retired := range v.retired {
		if tree := retired.manifests.FindShardTree(topic, root); tree != nil {
			return tree
		}
	}
	return nil
}
