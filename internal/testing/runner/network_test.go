package runner

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/network/transport"
)

func TestAuthoritiesAreInDistinctRegions(t *testing.T) {
	config := newTestConfig(t, `network={"regions":["a","b","c","d","e"],"round_trip_ms":[[1,1,1,1,1],[1,1,1,1,1],[1,1,1,1,1],[1,1,1,1,1],[1,1,1,1,1]]}`)
	for len(config.Hosts) < 40 {
		config.Hosts = append(config.Hosts, config.Hosts[len(config.Hosts)-1].Next())
		regions := map[int]bool{}
		for index, address := range config.listAuthorityAddresses() {
			own, ownErr := newNetwork(config, config.locateWorker(WorkerID{RoleAuthority, index}).hostIndex)
			other, otherErr := newNetwork(config, len(config.Hosts)-1)
			if ownErr != nil || otherErr != nil {
				t.Fatal(ownErr, otherErr)
			}
			region := other.getRegion(address)
			if regions[region] || region != own.getRegion(netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())) {
				t.Fatalf("hostCount=%d, authority=%d: region=%d is taken, or differs between hosts", len(config.Hosts), index, region)
			}
			regions[region] = true
		}
	}
}

func TestAuthorityProbesFromItsOwnRegion(t *testing.T) {
	config := newTestConfig(t, `network={"regions":["a","b","c"],"round_trip_ms":[[1,1,1],[1,1,1],[1,1,1]]}`)
	for index, address := range config.listAuthorityAddresses() {
		n, err := newNetwork(config, config.locateWorker(WorkerID{RoleAuthority, index}).hostIndex)
		if err != nil {
			t.Fatal(err)
		}
		conn, err := n.openProbeSocket(address)
		if err != nil {
			t.Fatal(err)
		}
		if region := n.getRegion(transport.ConvertAddress(conn.LocalAddr())); conn.Close() != nil || region != n.getRegion(address) {
			t.Errorf("authority=%d probes from region=%d, expected %d", index, region, n.getRegion(address))
		}
	}
}
