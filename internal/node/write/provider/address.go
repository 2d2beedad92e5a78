package provider

import (
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cohortnet/internal/format/record"
)

// A record has no field that tells the default address from an explicit one of the same form. The issue
// time of such a record is therefore odd for the default address, and even for an explicit one.

// formatMultiaddr omits the port if it is 0: behind a symmetric NAT, every destination sees another one.
func formatMultiaddr(address netip.AddrPort) string {
	ip, family := address.Addr().Unmap().WithZone(""), "ip6"
	if ip.Is4() {
		family = "ip4"
	}
	if address.Port() == 0 {
		return fmt.Sprintf("/%s/%s", family, ip)
	}
	return fmt.Sprintf("/%s/%s/udp/%d", family, ip, address.Port())
}

// parseMultiaddr returns the address that formatMultiaddr turns into text, or the zero value.
func parseMultiaddr(text string) netip.AddrPort {
	host, portText, _ := strings.Cut(text, "/udp/")
	ip, _ := netip.ParseAddr(path.Base(host))
	port, _ := strconv.ParseUint(portText, 10, 16)
	if address := netip.AddrPortFrom(ip, uint16(port)); formatMultiaddr(address) == text {
		return address
	}
	return netip.AddrPort{}
}

// findDefaultAddress returns the only address of content if it has the form of a default address, or the zero value.
func findDefaultAddress(content record.Content) netip.AddrPort {
	if len(content.Addresses) != 1 {
		return netip.AddrPort{}
	}
	return parseMultiaddr(content.Addresses[0])
}

// listsExplicitly reports whether i, which may be nil, names the addresses of content.
func (i *intent) listsExplicitly(content record.Content) bool {
	return i.isAdvertisement() && slices.Equal(i.Advertisement.Addresses, content.Addresses)
}

// markIssueTime returns the first time from earliest on whose parity describes the address of content,
// and whose unverifiedBit and pendingRequestBit describe the state.
func (w *worker) markIssueTime(content record.Content, earliest int64) int64 {
	hasAddressMark := findDefaultAddress(content).IsValid()
	isExplicit := slices.ContainsFunc([]*intent{w.applied, w.running, w.state.saved}, func(i *intent) bool { return i.listsExplicitly(content) })
	isUnverified := w.state.isUnverified() || w.isDeferralContent(w.applied)
	latest := w.state.getLatestOperation()
	isRenewalOfListed := content.IssuedAt > 0 // Requested content has none; see buildContent.
	hasPendingRequest := latest != nil && (latest.intent != w.applied || w.core.HasQueuedContent() || isRenewalOfListed)
	issuedAt := earliest
	for hasAddressMark && (issuedAt%2 == 0) != isExplicit || (issuedAt&unverifiedBit != 0) != isUnverified || (issuedAt&pendingRequestBit != 0) != hasPendingRequest {
		issuedAt++
	}
	return issuedAt
}

// recoverIntent returns the intent that yields signed, a record of an earlier run.
func (w *worker) recoverIntent(signed record.Record) (*intent, error) {
	recovered := &intent{Topic: w.state.topic}
	if content := signed.Content(); !signed.IsWithdrawal() {
		recovered.Advertisement = &Advertisement{
			Addresses: content.Addresses, Tags: content.Tags, Capacity: content.Capacity, Payload: content.Payload,
			Endorsements: content.Endorsements, Lease: time.Duration(signed.Lease()) * time.Millisecond,
		}
		if w.hasDefaultAddress(content) {
			recovered.Advertisement.Addresses = nil
		}
	}
	return recovered.validate(w.provider.getParameters())
}

// hasDefaultAddress relies on the issue time only for an unknown address. A known one can be in a record
// of an earlier release, which marked none.
func (w *worker) hasDefaultAddress(content record.Content) bool {
	s, stored := &w.state, w.grant.PublicAddress
	address, latest := findDefaultAddress(content), s.getLatestIntent()
	switch {
	case !address.IsValid() || latest.listsExplicitly(content) || s.saved.listsExplicitly(content):
		return false
	case s.usesPublicAddress() && (address == stored || !stored.IsValid() && !s.isTracked):
		return true
	}
	return content.IssuedAt%2 == 1 || !s.isTracked && address == w.provider.config.GetPublicAddress()
}
