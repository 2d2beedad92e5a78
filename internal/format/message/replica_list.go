package message

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// ListPagesRequest asks any peer or authority for pages of a replica list.
type ListPagesRequest struct {
	_    struct{} `cbor:",toarray"`
	Root merkle.Hash
	// PageMask has bit i set to request the page with index i.
	PageMask uint64
}

// ListPagesResponse holds the requested pages that the server had cached. The server never waits for a third party.
type ListPagesResponse struct {
	_     struct{} `cbor:",toarray"`
	Pages []epoch.ListPage
	// Holders is an unverified hint: hosts that should have the missing pages.
	Holders epoch.AddressList
}

// PageOffer tells a host of its slot. The host checks Page against the header of Generation or a later one.
type PageOffer struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	List       epoch.ListID
	Page       epoch.ListPage
	// IsForAll asks the host to pass the offer to the other hosts of Page.
	IsForAll bool
}
