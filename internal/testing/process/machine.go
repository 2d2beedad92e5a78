package process

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/prometheus/procfs"

	"example.com/cohortnet/internal/testing/history"
)

// MeasureMachine returns the cumulative counters of this machine, with the traffic of the interface
// that has address. It fails on systems without /proc.
func MeasureMachine(address netip.Addr) (counters history.MachineCounters, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return counters, err
	}
	statistics, err := files.Stat()
	if err != nil {
		return counters, err
	}
	devices, err := files.NetDev()
	if err != nil {
		return counters, err
	}
	interfaceName, err := findInterface(address)
	if err != nil {
		return counters, err
	}
	cpu := statistics.CPUTotal
	return history.MachineCounters{
		UserSeconds: cpu.User + cpu.Nice, KernelSeconds: cpu.System + cpu.IRQ + cpu.SoftIRQ, IdleSeconds: cpu.Idle + cpu.Iowait, StealSeconds: cpu.Steal,
		CPUPressureSeconds: measurePressure(files, "cpu"), DiskPressureSeconds: measurePressure(files, "io"),
		SentBytes: float64(devices[interfaceName].TxBytes),
	}, nil
}

// measurePressure returns the seconds in which some task has waited for resource, or 0 if the kernel does not count them.
func measurePressure(files procfs.FS, resource string) float64 {
	const microsecondsPerSecond = 1e6
	pressure, err := files.PSIStatsForResource(resource)
	if err != nil || pressure.Some == nil {
		return 0
	}
	return float64(pressure.Some.Total) / microsecondsPerSecond
}

// findInterface returns the name of the first interface whose subnet contains address, or "" if there is none, as behind NAT.
func findInterface(address netip.Addr) (string, error) {
	candidates, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, candidate := range candidates {
		subnets, err := candidate.Addrs()
		if err != nil {
			return "", fmt.Errorf("list addresses: interface=%s: %w", candidate.Name, err)
		}
		for _, subnet := range subnets {
			if subnet, isIP := subnet.(*net.IPNet); isIP && subnet.Contains(address.AsSlice()) {
				return candidate.Name, nil
			}
		}
	}
	return "", nil
}
