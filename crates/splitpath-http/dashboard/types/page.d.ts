// The interface between the pages and the frame that shows them.

type Child = import("preact").ComponentChildren;
type QueryParameters = Record<string, string | number | null | undefined>;
type Severity = "" | "good" | "warning" | "bad";

interface ApiRequest {
  path: string;
  parameters?: QueryParameters;
  method?: "GET" | "POST" | "PUT" | "DELETE";
  body?: Blob;
}

/** A page with its data. */
interface View {
  title: string;
  subtitle: string;
  actions?: Child;
  /** The requests that return what the page shows, by the name on their buttons. */
  exports?: Record<string, ApiRequest>;
  /** Called at every redraw, so that the controls show the route even while its data is loading or invalid. */
  createControls?: () => Child[];
  content: Child[];
}
