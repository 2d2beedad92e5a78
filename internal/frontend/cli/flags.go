package cli

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/sampling"
)

// listValue is a repeatable flag whose items are parsed.
type listValue[Item any] struct {
	items *[]Item
	parse func(string) (Item, error)
}

func newListValue[Item any](items *[]Item, parse func(string) (Item, error)) listValue[Item] {
	return listValue[Item]{items: items, parse: parse}
}

func (l listValue[Item]) Type() string { return "stringArray" }

func (l listValue[Item]) String() string {
	if len(*l.items) == 0 {
		return ""
	}
	return fmt.Sprint(*l.items)
}

func (l listValue[Item]) Set(text string) error {
	item, err := l.parse(text)
	*l.items = append(*l.items, item)
	return err
}

// choiceValue is a flag that accepts one of choices, in any letter case.
type choiceValue struct {
	target  *string
	choices []string
}

func (c choiceValue) Type() string   { return "string" }
func (c choiceValue) String() string { return *c.target }

func (c choiceValue) Set(text string) error {
	if *c.target = strings.ToLower(text); !slices.Contains(c.choices, *c.target) {
		return fmt.Errorf("expected one of %s", strings.Join(c.choices, ", "))
	}
	return nil
}

// addChoiceFlag defines a flag whose shell completion offers choices. The first is the default.
func addChoiceFlag(command *cobra.Command, target *string, name, usage string, choices ...string) {
	*target = choices[0]
	command.Flags().Var(choiceValue{target, choices}, name, usage+": "+strings.Join(choices, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// resolveAddress resolves the host:port of a peer.
func resolveAddress(hostPort string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	address := resolved.AddrPort()
	if !address.IsValid() || address.Port() == 0 {
		return netip.AddrPort{}, errors.New("expected a host and a nonzero port")
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), nil
}

func registerFilterFlags(command *cobra.Command, filter *sampling.Filter) {
	flags := command.Flags()
	flags.StringArrayVar(&filter.RequiredTags, "tag", nil, "only providers with this `tag` (repeatable: all are required)")
	flags.StringArrayVar(&filter.ExcludedTags, "exclude-tag", nil, "only providers without this `tag` (repeatable)")
	flags.Uint64Var(&filter.MinCapacity, "min-capacity", 0, "only providers with at least this capacity")
	flags.Var(newListValue(&filter.ExcludedProviders, record.ParsePublicKey), "exclude-id", "omit the provider with this `ID` (repeatable)")
	flags.Var(newListValue(&filter.Issuers, record.ParsePublicKey), "issuer", "only providers endorsed by the issuer with this `ID` (repeatable: one suffices)")
}
