package chart

import (
	"errors"
	"image/color"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

const width, panelHeight, margin = 640, 180, 10 // points

var (
	// Readers who confuse red and green can tell these apart.
	inks     = []color.Color{color.RGBA{0, 114, 178, 255}, color.RGBA{213, 94, 0, 255}, color.RGBA{0, 158, 115, 255}}
	gridInk  = color.Gray{Y: 225}
	faultInk = color.Gray{Y: 238}

	errEmpty = errors.New("the results have nothing to draw in this chart")
)

// Write draws the chart as "svg" or "png".
func (c *Chart) Write(w io.Writer, format string) error {
	from, to := math.Inf(1), math.Inf(-1)
	var plots [][]*plot.Plot
	for i, panel := range c.panels {
		p := newPlot()
		p.Add(faultBands{c.faults, i == 0}, &plotter.Grid{Horizontal: draw.LineStyle{Color: gridInk, Width: 0.5}})
		if err := panel.addTo(p); err != nil {
			return err
		}
		if c.logarithmic {
			p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
			p.X.Min, p.X.Max = p.X.Min/1.1, p.X.Max*1.1
		}
		from, to = min(from, p.X.Min), max(to, p.X.Max)
		plots = append(plots, []*plot.Plot{p})
	}
	plots[len(plots)-1][0].X.Label.Text = c.x

	canvas, err := draw.NewFormattedCanvas(width, vg.Length(len(plots))*panelHeight, format)
	if err != nil {
		return err
	}
	whole := draw.New(canvas)
	whole.SetColor(color.White) // or the text would vanish on a dark page
	whole.Fill(whole.Path())
	for _, row := range plots {
		row[0].X.Min, row[0].X.Max = from, to
	}
	tiles := draw.Tiles{Rows: len(plots), Cols: 1, PadTop: margin, PadBottom: margin, PadLeft: margin, PadRight: margin, PadY: margin}
	for i, row := range plot.Align(plots, tiles, whole) {
		plots[i][0].Draw(row[0])
	}
	_, err = canvas.WriteTo(w)
	return err
}

func newPlot() *plot.Plot {
	p := plot.New()
	p.X.Tick.Marker, p.Y.Tick.Marker = evenTicks(10), evenTicks(5)
	p.Legend.Top, p.Legend.Left, p.Legend.XOffs = true, true, margin
	for _, style := range []*text.Style{&p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label, &p.Legend.TextStyle} {
		style.Font.Variant, style.Font.Size = "Sans", 10
	}
	return p
}

func (panel panel) addTo(p *plot.Plot) error {
	for i, s := range panel.series {
		if panel.logarithmic { // A zero stands for no samples.
			none := func(xy plotter.XY) bool { return xy.Y <= 0 }
			s.line, s.dots = slices.DeleteFunc(s.line, none), slices.DeleteFunc(s.dots, none)
		}
		if len(s.line) == 0 {
			continue
		}
		line := &plotter.Line{XYs: s.line, LineStyle: draw.LineStyle{Color: inks[i], Width: 1.2}}
		p.Add(line, &plotter.Scatter{XYs: s.dots, GlyphStyle: draw.GlyphStyle{Color: inks[i], Radius: 2, Shape: draw.CircleGlyph{}}})
		if s.name != "" {
			p.Legend.Add(s.name, line)
		}
	}
	if p.Y.Min > p.Y.Max {
		return errEmpty
	}
	p.Y.Label.Text = panel.y
	if panel.logarithmic {
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
		p.Y.Min, p.Y.Max = p.Y.Min/1.5, p.Y.Max*1.5
	} else {
		p.Y.Min, p.Y.Max = 0, p.Y.Max*1.25 // The names of faults go on top.
	}
	return nil
}

// roundSteps are the leading digits of the numbers on an axis.
var roundSteps = []float64{1, 2, 5, 10}

func tickAt(value float64) plot.Tick {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 6, 64), 64)
	return plot.Tick{Value: value, Label: strconv.FormatFloat(rounded, 'f', -1, 64)}
}

// evenTicks puts at most about so many round numbers on an axis.
func evenTicks(most float64) plot.TickerFunc {
	return func(from, to float64) (ticks []plot.Tick) {
		least := (to - from) / most
		power := math.Pow(10, math.Floor(math.Log10(least)))
		step := power * roundSteps[slices.IndexFunc(roundSteps, func(s float64) bool { return s*power >= least })]
		for n := math.Ceil(from / step); n*step <= to; n++ {
			ticks = append(ticks, tickAt(n*step))
		}
		return ticks
	}
}

func logTicks(from, to float64) (ticks []plot.Tick) {
	steps := roundSteps[:3]
	if to/from > 1000 {
		steps = roundSteps[:1]
	}
	for power := math.Pow(10, math.Floor(math.Log10(from))); power <= to; power *= 10 {
		for _, step := range steps {
			if value := step * power; value >= from && value <= to {
				ticks = append(ticks, tickAt(value))
			}
		}
	}
	return ticks
}

// faultBands shades the time for which each fault lasted.
type faultBands struct {
	faults []figures.Fault
	named  bool
}

func (b faultBands) Plot(c draw.Canvas, p *plot.Plot) {
	x, _ := p.Transforms(&c)
	style := p.Legend.TextStyle
	style.YAlign = draw.YTop
	for _, fault := range b.faults {
		if max(fault.At, fault.Undone) < p.X.Min || fault.At > p.X.Max {
			continue
		}
		left := x(max(fault.At, p.X.Min))
		right := max(x(min(fault.Undone, p.X.Max)), left+1)
		c.FillPolygon(faultInk, []vg.Point{{X: left, Y: c.Min.Y}, {X: right, Y: c.Min.Y}, {X: right, Y: c.Max.Y}, {X: left, Y: c.Max.Y}})
		if b.named {
			c.FillText(style, vg.Point{X: left + 2, Y: c.Max.Y}, strings.ReplaceAll(fault.Do, "_", "\n"))
		}
	}
}
