// Controls that edit the route's parameters.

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

/** @typedef {{title: string, name: string, type: string, value: string}} InputProperties */

/**
 * Typing fires "change" for every digit, so a typed value applies on Enter or when the focus leaves.
 * @extends {Component<InputProperties>}
 */
class ParameterInput extends Component {
  /** The value that is being typed, which a redraw must not replace. @type {string | null} */
  typedValue = null;

  /** @type {(input: HTMLInputElement) => void} */
  applyValue({ value }) {
    this.typedValue = null;
    // An unfinished date is empty too.
    if ((value || this.props.type === "text") && value !== this.props.value)
      changeParameters({ [this.props.name]: value });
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
    const attributes = { type, value: this.typedValue ?? value, "aria-label": title, ...handlers };
    return createElement("label", {}, title, createElement("input", /** @type {object} */ (attributes)));
  }
}

/** @type {(title: string, name: string, type: string, value: string) => Child} */
export function createParameterInput(title, name, type, value) {
  return createElement(ParameterInput, { key: name, title, name, type, value });
}
