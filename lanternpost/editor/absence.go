package editor

// Membership belongs to an account, and a list has only keys. So the personnel keep the teams of an account that has no key.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

// beginAbsence keeps the teams of an account whose key has just become former. Those with no other key become dormant.
func (r *revision) beginAbsence(account string, teams []uint16) {
	for _, number := range teams {
		if number == readers.AllEditors {
			continue
		}
		r.personnel.Absent = with(r.personnel.Absent, account, append(r.personnel.Absent[account], number))
		if team, _ := r.list.Team(number); len(r.members(number)) == 0 {
			r.personnel.Dormant = with(r.personnel.Dormant, number, team.Name)
			r.list.Teams = slices.DeleteFunc(r.list.Teams, func(t sealing.Team) bool { return t == team })
		}
	}
}

// endAbsence returns an account's teams, and lists again those that were dormant.
func (r *revision) endAbsence(account string) []uint16 {
	teams := r.personnel.Absent[account]
	delete(r.personnel.Absent, account)
	for _, number := range teams {
		if name, dormant := r.personnel.Dormant[number]; dormant {
			r.list.Teams = append(r.list.Teams, sealing.Team{Number: number, Name: name})
			delete(r.personnel.Dormant, number)
		}
	}
	return teams
}

// checkRoomForDormant fails if the list could not take back every dormant team.
func (r *revision) checkRoomForDormant() error {
	names := slices.Sorted(maps.Values(r.personnel.Dormant))
	if len(names) == 0 || len(r.list.Teams)+len(names) <= sealing.MaxTeams {
		return nil
	}
	return screens.BadInput(fmt.Sprintf("A newsroom can have %d teams, counting those that wait for a member's new key (%s). End one first, by saving its name with no members.",
		sealing.MaxTeams-1, strings.Join(names, ", ")))
}

// dismissAbsent is for a team whose members have all been named. It ends a dormant team of the same name.
func (r *revision) dismissAbsent(team sealing.Team) {
	ended := func(_ uint16, name string) bool { return name == team.Name }
	for account, teams := range r.personnel.Absent {
		r.personnel.Absent[account] = slices.DeleteFunc(teams, func(number uint16) bool {
			return number == team.Number || ended(number, r.personnel.Dormant[number])
		})
	}
	maps.DeleteFunc(r.personnel.Absent, func(_ string, teams []uint16) bool { return len(teams) == 0 })
	maps.DeleteFunc(r.personnel.Dormant, ended)
}

func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}
