// Trees of boxes, drawn left to right, such as the top dependencies from the table's best key.

import {svg} from '../dom.js';
import {escapeName, formatCount, formatEstimate} from '../format.js';

const BOX_WIDTH = 252;
const COLUMN_GAP = 36;
const ROW_GAP = 12;
const PADDING = 10;
const LINE_HEIGHT = 16;
const MAX_BODY_LINES = 4;
const MAX_LINE_WIDTH = BOX_WIDTH - 2 * PADDING;
/** A wider diagram scrolls instead of shrinking further. */
const MIN_SCALE = 0.8;

/** Measures text in the font that style.css gives a title, the widest of a box. */
const TEXT_CONTEXT = document.createElement('canvas').getContext('2d');
TEXT_CONTEXT.font = `700 12px ${getComputedStyle(document.documentElement).getPropertyValue('--monospace')}`;

export function createDiagram(summary, linkToGroup) {
  return drawTrees([buildTree(summary, linkToGroup)], 'Top dependencies');
}

export function drawTrees(roots, label) {
  const boxes = [];
  const height = roots.reduce((y, root) => layOutSubtree(root, 1, y, boxes) + ROW_GAP, 1) - ROW_GAP + 1;
  const width = Math.max(...boxes.map((box) => box.x)) + BOX_WIDTH + 1;
  const diagram = svg('svg', {class: 'diagram', viewBox: `0 0 ${width} ${height}`, width, 'aria-label': label},
      boxes.flatMap((box) => box.children.map((child) => drawEdge(box, child))),
      boxes.map(drawBox));
  diagram.style.minWidth = `${width * MIN_SCALE}px`;
  return diagram;
}

function buildTree(summary, linkToGroup) {
  const groups = summary.dependencies;
  const key = summary.keys.find(({accidental}) => !accidental)?.columns;
  const root = createBox(key ?? ['All columns'], `${key ? 'key, ' : ''}${formatCount(summary.row_count)} rows`, [], null, 'root');
  const boxes = groups.map((group) => {
    const equivalents = group.lhs.length === 1 && summary.equivalent_columns.find(([first]) => first === group.lhs[0]);
    return createBox(group.lhs, `${formatEstimate(group.distinct_count, group.exact)} distinct${group.accidental ? ', accidental' : ''}`,
        [...(equivalents || []).slice(1), ...group.rhs], linkToGroup(group), group.accidental ? 'accidental' : 'real');
  });
  // Single columns cannot form a cycle, since columns that determine each other are merged.
  groups.forEach((group, index) => {
    const parentIndex = groups.findIndex((other) => other.lhs.length === 1 && (group.accidental || !other.accidental) &&
        group.lhs.every((name) => other.rhs.includes(name) || other.other_rhs.includes(name)));
    (boxes[parentIndex] ?? root).children.push(boxes[index]);
  });
  return root;
}

export function createBox(titleNames, subtitle, bodyNames, link, kind) {
  const lines = [
    ...wrapNames(titleNames, Infinity).map((text) => ({text, cssClass: 'title'})),
    ...splitLine(subtitle).map((text) => ({text, cssClass: 'subtitle'})),
    ...wrapNames(bodyNames, MAX_BODY_LINES).map((text) => ({text, cssClass: 'body'})),
  ];
  const tooltip = [titleNames, bodyNames].map((names) => names.map(escapeName).join(', ')).filter(Boolean).join(' → ');
  return {lines, tooltip, link, kind, height: lines.length * LINE_HEIGHT + 2 * PADDING - 4, children: []};
}

function fitsLine(text) {
  return TEXT_CONTEXT.measureText(text).width <= MAX_LINE_WIDTH;
}

/** Packs names into lines; the last one counts those beyond `maxLineCount`. */
function wrapNames(names, maxLineCount) {
  const lines = [];
  for (const name of names.map(escapeName)) {
    if (lines.length > 0 && fitsLine(`${[...lines.at(-1), name].join(', ')},`)) {
      lines.at(-1).push(name);
    } else {
      lines.push([name]);
    }
  }
  if (lines.length > maxLineCount) {
    lines.push([`+${lines.splice(maxLineCount - 1).flat().length} more`]);
  }
  return lines.flatMap((line, index) => splitLine(line.join(', ') + (index < lines.length - 1 ? ',' : '')));
}

/** Continues a long name on further lines: an ellipsis could hide the part in which two names differ. */
function splitLine(text) {
  const lines = [];
  for (const {segment} of new Intl.Segmenter().segment(text)) {
    lines.push(lines.length > 0 && fitsLine(lines.at(-1) + segment) ? lines.pop() + segment : segment);
  }
  return lines;
}

function countDescendants(box) {
  return box.children.reduce((count, child) => count + 1 + countDescendants(child), 0);
}

/** Positions `box` and its descendants, appends them to `boxes`, and returns their bottom edge. */
function layOutSubtree(box, x, y, boxes) {
  boxes.push(Object.assign(box, {x, y}));
  box.children.sort((left, right) => countDescendants(right) - countDescendants(left));
  let nextY = y;
  for (const child of box.children) {
    nextY = layOutSubtree(child, x + BOX_WIDTH + COLUMN_GAP, nextY, boxes) + ROW_GAP;
  }
  return Math.max(y + box.height, nextY - ROW_GAP);
}

function drawEdge(parent, child) {
  const anchorOffset = PADDING + LINE_HEIGHT / 2 + 0.5;
  const startX = parent.x + BOX_WIDTH;
  const endY = child.y + anchorOffset;
  return svg('path', {
    class: `edge ${child.kind}`,
    d: `M${startX} ${parent.y + anchorOffset}h${COLUMN_GAP / 2 + 0.5}V${endY}H${child.x - 1}m-6 -4l6 4l-6 4`,
  });
}

function drawBox(box) {
  return svg(box.link ? 'a' : 'g', {href: box.link, class: `box ${box.kind}`, transform: `translate(${box.x} ${box.y})`},
      svg('title', {}, box.tooltip),
      svg('rect', {width: BOX_WIDTH, height: box.height, rx: 8}),
      box.lines.map(({text, cssClass}, index) =>
        svg('text', {class: cssClass, x: PADDING, y: PADDING + (index + 1) * LINE_HEIGHT - 5}, text)));
}
