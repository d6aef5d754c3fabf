package words

import "time"

// Size puts a number of bytes into words: "640 bytes", "1.2 MB".
func (l *Language) Size(n int64) string {
	switch {
	case n < 1000:
		return l.Count("{n} byte", "{n} bytes", int(n))
	case n < 999_500:
		return l.Say("{n} kB", (n+500)/1000)
	case n >= 999_950_000:
		hundredths := (n + 5_000_000) / 10_000_000
		// Translators: use your language's decimal sign.
		return l.Say("{whole}.{tenth}{hundredth} GB", hundredths/100, hundredths/10%10, hundredths%10)
	}
	tenths := (n + 50_000) / 100_000
	// Translators: use your language's decimal sign.
	return l.Say("{whole}.{tenth} MB", tenths/10, tenths%10)
}

// Span puts a length of time into words, roughly: "40 seconds", "3 hours".
func (l *Language) Span(d time.Duration) string {
	const day = 24 * time.Hour
	in := func(unit time.Duration) int { return int(d.Round(unit) / unit) }
	switch {
	case d >= 2*day:
		return l.Count("{n} day", "{n} days", in(day))
	case d >= 2*time.Hour:
		return l.Count("{n} hour", "{n} hours", in(time.Hour))
	case d >= time.Minute:
		return l.Count("{n} minute", "{n} minutes", in(time.Minute))
	}
	return l.Count("{n} second", "{n} seconds", in(time.Second))
}

var months = [...]*Phrase{
	New("Jan"), New("Feb"), New("Mar"), New("Apr"), New("May"), New("Jun"),
	New("Jul"), New("Aug"), New("Sep"), New("Oct"), New("Nov"), New("Dec"),
}

// Day gives a time's day: "2 Jan".
func (l *Language) Day(t time.Time) string { return day(t).In(l) }

func day(t time.Time) *Phrase { return New("{day} {month}", t.Day(), months[t.Month()-1]) }

// Moment gives the local day and time: "2 Jan, 15:04".
func (l *Language) Moment(t time.Time) string {
	return l.Say("{date}, {time}", day(t.Local()), t.Local().Format("15:04"))
}
