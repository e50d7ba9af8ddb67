// Controls that edit the route's parameters.

import { createFieldError } from "./dom.js";
import { changeParameters, getRoute } from "./route.js";
import { Component, createElement } from "./vendor/preact.js";

/** @typedef {[value: string, text: string][]} SelectOptions */

/** @type {(values: string[]) => SelectOptions} */
export function listOptions(values) {
  return values.map((value) => [value, value]);
}

/** @type {(title: string, options: SelectOptions, value: string, onChange: (value: string) => void) => Child} */
export function createSelect(title, options, value, onChange) {
  const listed = options.some(([option]) => option === value) ? options : [...options, [value, value]];
  /** @type {(event: Event) => void} */
  const handleChange = (event) => onChange(/** @type {HTMLSelectElement} */ (event.currentTarget).value);
  const select = createElement(
    "select",
    { "aria-label": title, value, onChange: handleChange },
    listed.map(([value, text]) => createElement("option", { key: value, value }, text)),
  );
  return createElement("label", { key: title }, title, select);
}

/**
 * Returns a control that edits the route parameter `name`. The first option is the default.
 * @type {(title: string, name: string, options: SelectOptions) => Child}
 */
export function createParameterSelect(title, name, options) {
  const value = getRoute().parameters[name] ?? options[0]?.[0] ?? "";
  return createSelect(title, options, value, (selected) => changeParameters({ [name]: selected }));
}

/** Firefox and Safari show these input types as plain text fields. @type {Record<string, {pattern: RegExp, example: string}>} */
const PERIOD_FORMATS = {
  week: { pattern: /^\d{4}-W\d\d$/, example: "2027-W01" },
  month: { pattern: /^\d{4}-\d\d$/, example: "2027-01" },
};

/**
 * `parse` converts a text that is not empty, and its error is shown beside the input. A change also applies `cleared`.
 * @typedef {{parse?: (text: string) => string | number, isOptional?: boolean, cleared?: QueryParameters}} InputOptions
 * @typedef {{title: string, name: string, type: string, value: string} & InputOptions} InputProperties
 * @typedef {{error?: string}} InputState
 */

/**
 * Typing fires "change" for every digit, so a typed value applies on Enter or when the focus leaves.
 * @extends {Component<InputProperties, InputState>}
 */
class ParameterInput extends Component {
  /** The value that is being typed, which a redraw must not replace. @type {string | null} */
  typedValue = null;

  /** Another value in the route, as after Back, replaces the typed one. @param {InputProperties} previous */
  componentDidUpdate(previous) {
    if (previous.value === this.props.value || this.typedValue === null) return;
    this.typedValue = null;
    this.setState({ error: undefined });
  }

  /** @type {(input: HTMLInputElement) => void} */
  applyValue({ value, validity }) {
    const { name, type, parse = String, isOptional = type === "text" } = this.props;
    const format = PERIOD_FORMATS[type];
    try {
      if (value && format && !format.pattern.test(value)) throw new Error(`Write it as ${format.example}.`);
      const parsed = value && parse(value);
      this.typedValue = null;
      if (this.state.error) this.setState({ error: undefined });
      // An unfinished date is empty too.
      if ((value || (isOptional && !validity.badInput)) && value !== this.props.value)
        changeParameters({ ...this.props.cleared, [name]: parsed });
    } catch (error) {
      this.typedValue = value;
      this.setState({ error: /** @type {Error} */ (error).message });
    }
  }

  /** @type {(event: Event) => void} */
  handleEvent = (event) => {
    const input = /** @type {HTMLInputElement} */ (event.currentTarget);
    const isKey = event instanceof KeyboardEvent;
    const isFinished = isKey ? event.key === "Enter" : event.type === "blur" || this.typedValue === null;
    if (isFinished) this.applyValue(input);
    else this.typedValue = input.value;
  };

  render() {
    const { title, type, value } = this.props;
    const handlers = { onKeyDown: this.handleEvent, onInput: this.handleEvent, onBlur: this.handleEvent };
    const placeholder = PERIOD_FORMATS[type]?.example;
    const attributes = { type, placeholder, value: this.typedValue ?? value, "aria-label": title, ...handlers };
    return createElement(
      "label",
      {},
      title,
      createElement("input", /** @type {object} */ (attributes)),
      createFieldError(this.state.error),
    );
  }
}

/** @type {(title: string, name: string, type: string, value: string, options?: InputOptions) => Child} */
export function createParameterInput(title, name, type, value, options) {
  return createElement(ParameterInput, { key: name, title, name, type, value, ...options });
}
