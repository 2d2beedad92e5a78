// Package transfer moves a certified state of any size between peers, in pages that prove themselves.
//
// A checkpoint commits to an inventory, which lists the range and the hash of each page. A receiver
// therefore fetches pages from many untrusted servers, checks each one on arrival, and verifies no
// record or ticket signature. It names the entries that it already holds by short fingerprints, so a
// transfer after a prefetch carries only the changes, and servers keep no state per receiver.
package transfer

import (
	"crypto/sha256"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
)

// Metadata is the part of a state that is not a record.
type Metadata struct {
	_ struct{} `cbor:",toarray"`
	// Gaps is what a successor inherits, and Inheritance is what a member of the same cohort needs.
	Gaps        []message.Gap
	Inheritance handover.Inheritance
}

type inventory struct {
	_        struct{} `cbor:",toarray"`
	Metadata Metadata
	Pages    []pageInfo
}

// Image is an inventory with all or some of its pages.
type Image struct {
	inventory inventory
	encoded   []byte
	digest    merkle.Hash
	pages     []page // nil where absent
}

// NewImage returns the image of state. It takes time linear in the number of entries.
func NewImage(state snapshot.State, metadata Metadata) *Image {
	return new(Listing).BuildImage(state, metadata)
}

// BuildImage returns NewImage(state, metadata). It sorts only the entries that the previous state of l lacks.
func (l *Listing) BuildImage(state snapshot.State, metadata Metadata) *Image {
	l.moveTo(state)
	image := &Image{inventory: *l.buildInventory(metadata)}
	for listed := range l.iteratePages {
		image.pages = append(image.pages, extractLeaves(listed))
	}
	image.encoded = codec.Encode(&image.inventory)
	image.digest = sha256.Sum256(image.encoded)
	return image
}

// OpenImage returns the image of an encoded inventory, without pages. The caller compares its Digest
// with a certified one.
func OpenImage(encodedInventory []byte) (*Image, error) {
	image := &Image{encoded: encodedInventory, digest: sha256.Sum256(encodedInventory)}
	if err := codec.Decode(encodedInventory, &image.inventory); err != nil {
		return nil, err
	}
	image.pages = make([]page, len(image.inventory.Pages))
	return image, nil
}

// Digest returns the value of Checkpoint.Inventory.
func (i *Image) Digest() merkle.Hash { return i.digest }

// Inventory returns the preimage of Digest.
func (i *Image) Inventory() []byte { return i.encoded }

// Metadata returns the gaps and the inheritance of the state.
func (i *Image) Metadata() Metadata { return i.inventory.Metadata }

// PageCount returns the number of pages in the inventory.
func (i *Image) PageCount() int { return len(i.pages) }

// GetPage returns the entries of the page at index, or nil if the image lacks it.
func (i *Image) GetPage(index int) (entries snapshot.EntryList) {
	for _, l := range i.pages[index] {
		entries = append(entries, l.Value)
	}
	return entries
}

// ListEntries returns the entries of all pages that the image has.
func (i *Image) ListEntries() (entries []snapshot.Entry) {
	for index := range i.pages {
		entries = append(entries, i.GetPage(index)...)
	}
	return entries
}

// AddPage checks that entries are the page at index, and adds it.
func (i *Image) AddPage(index int, entries []snapshot.Entry) error {
	return i.setPage(index, appendLeaves(nil, entries))
}

func (i *Image) setPage(index int, p page) error {
	if index < 0 || index >= len(i.pages) || p.computeDigest() != i.inventory.Pages[index].Digest {
		return fmt.Errorf("%w: page at index=%d does not match the inventory", snapshot.ErrInvalid, index)
	}
	i.pages[index] = p
	return nil
}

// Serve answers request with the inventory, or with as many of the requested pages as fit one message.
func (i *Image) Serve(request *message.PageRequest) *message.FetchResponse {
	response := &message.FetchResponse{}
	if request.Inventory != i.digest {
		return response
	}
	if len(request.Pages) == 0 {
		response.Inventory = i.encoded
	}
	length := 0
	for _, query := range request.Pages[:min(len(request.Pages), maxPagesPerRequest)] {
		if query.Index < 0 || query.Index >= len(i.pages) || i.pages[query.Index] == nil {
			continue
		}
		delta := i.pages[query.Index].computeDelta(request.Salt, query)
		length += delta.Entries.GetStoredLength()
		if length > maxPageLength {
			break
		}
		response.Pages = append(response.Pages, delta)
	}
	return response
}
