package follower

import (
	"context"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
)

// maxRequestedTreeCount covers one requested manifest per slot for versionRetention.
const maxRequestedTreeCount = 16

// FindShardTree returns the tree with root of a retained, loading or requested snapshot, or nil.
func (f *Follower) FindShardTree(root merkle.Hash) *snapshot.ShardTree {
	hasRoot := func(v *Version) bool { return v != nil && v.Pin.Proof.Summary.Tree.Root() == root }
	if version := f.findVersion(hasRoot); version != nil {
		return version.Pin.Proof.Summary.Tree
	}
	if base := f.base.Load(); hasRoot(base) {
		return base.Pin.Proof.Summary.Tree
	}
	tree, _ := f.requestedTrees.Get(root)
	return tree
}

// attachHashes returns pin, which a seeker has sent, with its hashes. The root cohort supplies those of an unknown tree, at a bounded rate.
func (f *Follower) attachHashes(ctx context.Context, pin *fetch.Pin) (*fetch.Pin, error) {
	if pin.Proof.Summary.Tree == nil {
		return pin, nil
	}
	root := pin.Proof.Summary.Tree.Root()
	if tree := f.FindShardTree(root); tree != nil && !pin.HasHashes() {
		return pin.WithHashes(tree.EncodeHashes())
	} else if tree == nil && !f.loadLimiter.AllowN(time.Now(), 1) {
		return nil, errNotLoaded
	}
	pin, err := f.config.Client.AttachHashes(ctx, pin, fetch.SourceMembers)
	if err == nil {
		f.requestedTrees.Add(root, pin.Proof.Summary.Tree)
	}
	return pin, err
}
