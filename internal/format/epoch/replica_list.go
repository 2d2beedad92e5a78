package epoch

import (
	"fmt"
	"math/bits"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
)

const (
	// MaxListLength bounds the addresses of a replica list.
	MaxListLength = 2048
	// ListPageLength is the number of addresses in every page of a list but the last.
	ListPageLength = 32
	// MaxListPageCount bounds the pages of a list.
	MaxListPageCount = MaxListLength / ListPageLength
)

// ListInfo is a header's commitment to an ordered list of replica candidates. The index of an address is its slot.
type ListInfo struct {
	_ struct{} `cbor:",toarray"`
	// Root is that of a trie with one leaf per page.
	Root   merkle.Hash
	Length int
}

// CountPages returns the number of pages that hold the first slotCount slots of the list, or all if it has fewer.
func (i ListInfo) CountPages(slotCount int) int {
	return (min(slotCount, i.Length) + ListPageLength - 1) / ListPageLength
}

// ListPage holds the addresses of the slots from Index × ListPageLength. With IPv4 it has at most 460 bytes.
type ListPage struct {
	_         struct{} `cbor:",toarray"`
	Index     uint8
	Addresses AddressList
	// Proof shows that the page belongs to a ListInfo.Root.
	Proof []byte
}

// getCommitment reverses the bits of the index, so that any number of pages forms a balanced trie.
func (p *ListPage) getCommitment() merkle.Commitment {
	return merkle.Commitment{
		Key:    merkle.Key{bits.Reverse8(p.Index)},
		Digest: codec.ComputeDigest("cohortnet/list-page/1", p.Addresses),
		Weight: uint32(len(p.Addresses)),
	}
}

// VerifyPage checks that page belongs to the list.
func (i ListInfo) VerifyPage(page *ListPage) error {
	if expected := min(i.Length-int(page.Index)*ListPageLength, ListPageLength); expected <= 0 || len(page.Addresses) != expected {
		return fmt.Errorf("%w: list page has index=%d and addressCount=%d, list has length=%d", codec.ErrMalformed, page.Index, len(page.Addresses), i.Length)
	}
	if err := merkle.VerifyInclusion(i.Root, page.getCommitment(), page.Proof); err != nil {
		return fmt.Errorf("verify list page: index=%d: %w", page.Index, err)
	}
	return nil
}

// BuildListPages returns the commitment to addresses, of which there are at most MaxListLength, and all pages with
// their proofs. The pages share the memory of addresses.
func BuildListPages(addresses AddressList) (ListInfo, []ListPage) {
	info := ListInfo{Length: len(addresses)}
	pages, changes := make([]ListPage, info.CountPages(MaxListLength)), make(merkle.Changes[struct{}])
	for index := range pages {
		end := min((index+1)*ListPageLength, len(addresses))
		pages[index] = ListPage{Index: uint8(index), Addresses: addresses[index*ListPageLength : end : end]}
		changes.Put(&merkle.Leaf[struct{}]{Commitment: pages[index].getCommitment()})
	}
	tree := merkle.Tree[struct{}]{}.Update(changes)
	for index := range pages {
		_, pages[index].Proof = tree.ProveKey(merkle.Key{bits.Reverse8(uint8(index))})
	}
	info.Root = tree.Root()
	return info, pages
}
