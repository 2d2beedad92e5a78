package cli

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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

// listFlagValues returns the values of a repeatable text flag, or nil if command has none with name.
func listFlagValues(command *cobra.Command, name string) []string {
	if flag := command.Flags().Lookup(name); flag != nil {
		return flag.Value.(pflag.SliceValue).GetSlice()
	}
	return nil
}

// singleValue is a flag that refuses a second value instead of dropping the first.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (s singleValue) Set(text string) error {
	if s.flag.Changed && text != s.String() {
		return errors.New("the flag is given twice, but takes one value")
	}
	return s.Value.Set(text)
}

// refuseRepetitions applies singleValue, in the tree of command, to the flags whose values users expect to add up.
func refuseRepetitions(command *cobra.Command) {
	for _, name := range []string{"address", "consensus-address", "listen", "public-address", "api-listen", "listen-host", "predecessor", "successor", "cosign", "id"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Value.Type() != "stringArray" {
			flag.Value = singleValue{flag.Value, flag}
		}
	}
	for _, child := range command.Commands() {
		refuseRepetitions(child)
	}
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

// limitValue is a flag that rejects an explicit 0, which would remove the limit instead of allowing nothing.
type limitValue struct{ pflag.Value }

func (l limitValue) Set(text string) error {
	err := l.Value.Set(text)
	if err == nil && l.String() == "0" {
		return errors.New("expected at least 1, or no such flag")
	}
	return err
}

func registerOptionFlags(command *cobra.Command, options *sampling.Options) {
	flags := command.Flags()
	flags.IntVar(&options.ReserveCount, "reserve-count", 0, "also draw the next `N` providers of the same random order, to replace silent ones")
	flags.Uint64Var(&options.WeightCap, "weight-cap", 0, "draw with probabilities in proportion to min(capacity, `N`)")
	flags.IntVar(&options.MaxPerOperator, "max-per-operator", 0, "with --issuer, draw at most `N` providers and reserves for each operator name")
	for _, name := range []string{"weight-cap", "max-per-operator"} {
		flag := flags.Lookup(name)
		flag.Value = limitValue{flag.Value}
	}
}

func registerFilterFlags(command *cobra.Command, filter *sampling.Filter) {
	flags := command.Flags()
	flags.StringArrayVar(&filter.RequiredTags, "tag", nil, "only providers with this `tag` (repeatable: all are required)")
	flags.StringArrayVar(&filter.ExcludedTags, "exclude-tag", nil, "only providers without this `tag` (repeatable)")
	flags.StringArrayVar(&filter.AnyTags, "any-tag", nil, "only providers with this `tag` (repeatable: one suffices)")
	flags.BoolVar(&filter.Reachable, "reachable", false, "only providers that gave addresses, or whose node found its default address reachable")
	flags.Uint64Var(&filter.MinCapacity, "min-capacity", 0, "only providers with at least this capacity")
	flags.Var(newListValue(&filter.ExcludedProviders, record.ParsePublicKey), "exclude-id", "omit the provider with this `ID` (repeatable)")
	flags.Var(newListValue(&filter.Issuers, record.ParsePublicKey), "issuer", "only providers endorsed by the issuer with this `ID` (repeatable: one suffices)")
}
