package cron

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Dialect says how an expression is read.
type Dialect uint8

const (
	// Crontab is that of Vixie's cron. A date must fit both day fields if either begins with a star, and otherwise one of them.
	Crontab Dialect = iota
	// Format5 is that of the schedules which were stored up to that format. A day field counts as a star if any item of its
	// list is one, with no step above 1. It takes steps of any size, and ignores an empty item, or a range's end after a star.
	Format5
)

var nicknames = map[string]string{
	"@yearly": "0 0 1 1 *", "@annually": "0 0 1 1 *", "@monthly": "0 0 1 * *", "@weekly": "0 0 * * 0",
	"@daily": "0 0 * * *", "@midnight": "0 0 * * *", "@hourly": "0 * * * *",
}

type field struct {
	name        string
	first, last int
	// names stand for the values from first on.
	names []string
	// wraps says that the value after last is first again, as 7 is Sunday.
	wraps bool
}

var fields = [...]field{
	{name: "minute", last: 59},
	{name: "hour", last: 23},
	{name: "day of the month", first: 1, last: 31},
	{name: "month", first: 1, last: 12, names: strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")},
	{name: "day of the week", last: 6, names: strings.Fields("sun mon tue wed thu fri sat"), wraps: true},
}

// Parse reads five fields, a nickname such as "@daily", or "@every" with an interval.
func (d Dialect) Parse(text string) (Expression, error) {
	switch words := strings.Fields(text); {
	case strings.Contains(text, "TZ="):
		return Expression{}, errors.New("schedules are in UTC, and take no time zone")
	case len(words) == 2 && words[0] == "@every":
		return parseInterval(words[1])
	case len(words) == 1 && nicknames[words[0]] != "":
		return d.Parse(nicknames[words[0]])
	case len(words) == len(fields):
		return d.parseFields(words)
	}
	return Expression{}, errors.New(`it must be five fields (minute, hour, day of the month, month and day of the week), ` +
		`or @hourly, @daily, @weekly, @monthly, @yearly, or an interval such as "@every 90m"`)
}

func parseInterval(text string) (Expression, error) {
	every, err := time.ParseDuration(text)
	if err != nil || every <= 0 {
		return Expression{}, fmt.Errorf("its interval is %q, and must be above 0, such as 90s, 15m or 36h", text)
	}
	return Expression{every: max(every.Truncate(time.Second), time.Second)}, nil
}

func (d Dialect) parseFields(words []string) (Expression, error) {
	var e Expression
	for i, allowed := range [len(fields)]*values{&e.minutes, &e.hours, &e.days, &e.months, &e.weekdays} {
		for item := range strings.SplitSeq(words[i], ",") {
			if item == "" && d == Format5 {
				continue
			}
			some, err := d.parseItem(fields[i], item)
			if err != nil {
				return Expression{}, fmt.Errorf("the %s %q %w", fields[i].name, words[i], err)
			}
			*allowed |= some
		}
		if *allowed == 0 {
			return Expression{}, fmt.Errorf("the %s has no value", fields[i].name)
		}
	}
	e.eitherDay = !d.countsAsStar(words[2]) && !d.countsAsStar(words[4])
	return e, nil
}

func (d Dialect) countsAsStar(list string) bool {
	if d == Crontab {
		return beginsWithStar(list)
	}
	return slices.ContainsFunc(strings.Split(list, ","), func(item string) bool {
		_, step, _ := cutStep(item) // The item has been parsed.
		return beginsWithStar(item) && step == 1
	})
}

func beginsWithStar(text string) bool { return text != "" && isStar(text[:1]) }

func isStar(text string) bool { return text == "*" || text == "?" }

// parseItem reads a star, a value or a range, with or without a step. A value with a step goes on to the field's last.
func (d Dialect) parseItem(f field, item string) (values, error) {
	span, step, err := cutStep(item)
	if err != nil {
		return 0, err
	}
	size := f.last - f.first + 1
	if step > size && d == Crontab {
		return 0, fmt.Errorf(`has a step of %d, and begins again after %d values: for a longer interval, use one such as "@every 90m"`, step, size)
	}
	from, to := f.first, f.last
	switch low, high, isRange := strings.Cut(span, "-"); {
	case isStar(span), isStar(low) && d == Format5:
	case isRange:
		from, to, err = f.parseRange(low, high)
	default:
		if from, err = f.parseValue(low); span == item || from > to {
			to = from
		}
	}
	var allowed values
	for n := from; n <= to && err == nil; n += min(step, size+1) {
		allowed |= 1 << (f.first + (n-f.first)%size)
	}
	return allowed, err
}

func cutStep(item string) (span string, step int, err error) {
	span, text, found := strings.Cut(item, "/")
	if !found {
		return span, 1, nil
	}
	if step, err = strconv.Atoi(text); err != nil || step < 1 {
		return "", 0, fmt.Errorf("has the step %q, which must be a number above 0", text)
	}
	return span, step, nil
}

func (f field) parseRange(low, high string) (from, to int, err error) {
	if from, err = f.parseValue(low); err != nil {
		return 0, 0, err
	}
	if to, err = f.parseValue(high); err != nil {
		return 0, 0, err
	}
	if from > to && to == f.first && f.wraps {
		to = f.last + 1
	}
	if from > to {
		return 0, 0, fmt.Errorf("has a range from %d down to %d: make it a list of two that go up", from, to)
	}
	return from, to, nil
}

func (f field) parseValue(text string) (int, error) {
	if text == "" {
		return 0, errors.New("has no value beside a comma, a hyphen or a slash")
	}
	if i := slices.Index(f.names, strings.ToLower(text)); i >= 0 {
		return f.first + i, nil
	}
	most := f.last
	if f.wraps {
		most++
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < f.first || n > most {
		return 0, fmt.Errorf("has the value %q, which must be from %d to %d", text, f.first, most)
	}
	return n, nil
}
